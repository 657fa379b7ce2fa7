# A redaction could keep a proposal pending forever

Suspected by a model that tested the [fix of N26](bug-n26-commit-despite-unconfirmed-dissent.md), and confirmed in a test of the ledger only.

**Symptom.** A commit waits without a timeout until the rejections that would prevent it are confirmed or refuted. If an earlier entry with the same bundle is redacted and the validators restart, none can read the bundle again, so the wait never ends.

**Cause.** The wait assumed that an available bundle stays readable.

**Fix.** A proposal whose bundle is redacted, and that still awaits confirmations at its deadline, escalates as `REVOKED`. That reason rests on the checkpoint alone, so the verifiers are unchanged.

**Test.** `TestRedactionLimitsTheWaitForConfirmations`.

**Cost.** Blocks of version 3.
