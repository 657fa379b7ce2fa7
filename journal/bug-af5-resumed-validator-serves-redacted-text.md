# AF5: a validator that resumes after a pause serves a redacted rationale

Found by a model that tested the isolation check of P12. A request that waited in the socket of a paused validator got the text, 5 s after the redaction. d22e779 has it too.

**Cause.** Answered pings prove that the links are prompt, but not that the queued blocks are executed.

**Fix.** The answer to such a ping has the peer's finalized height, and counts only once the validator has finalized that too. Unlike a read barrier, that needs no quorum. As in P12, `t` lying or lagging peers defeat it.

**Test.** `TestResumedValidatorPassesTheIsolationCheckOnlyWithAllRedactions`.

**Cost.** One field in those pings. A read at a validator whose ledger time is far from its clock also waits until it has caught up with `t` peers.
