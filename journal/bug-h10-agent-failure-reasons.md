# H10: an agent's `JUDGE_TIMEOUT` or `JUDGE_UNAVAILABLE` evaded the attempt limit

**Found** by a model that recorded and checked client histories.

**How it showed.** The seventh draw of a change committed.

**Cause.** That of [`EVIDENCE_MISSING`](bug-n44-agent-reason-evades-attempt-limit.md).

**Fix.** The same fix covers every reserved reason.

**Test.** `TestAgentsAbstentionIsFinalWhateverItsReason`.

**Cost.** None beyond that.
