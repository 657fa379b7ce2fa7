# V5-97: `escalations list` ignored the pin

Found by a model that tested the operator's procedures.

**Symptom.** After a rollback of all validators, `log` failed with `the log has a second history`, but `escalations list` exited with 0 and without the pinned escalation.

**Cause.** The client listed the unsigned answers that need a comparison with the pin, and the list lacked `ListEscalations`. It also lacked judge reports, later pages of a search, and the answers that a proposal is stored or pending.

**Fix.** `needsSourceConfirmation` lists the exemptions instead: answers that have a checkpoint, that the caller verifies against an entry, that do not depend on the entries, or that diagnose a fork or read a backup. Every other answer, also of a future procedure, needs the validator's statement that its log contains the pin.

**Test.** `TestOnlyListedProceduresAnswerWithoutThePin`.

**Cost.** One more round trip for each of those answers.
