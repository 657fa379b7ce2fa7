# V5-268: escalations beyond the attempt limit evaded the throttle

**Found** by a model that checked a record of clients' requests. It is a regression of the fix of [V5-131](v5-131-further-wrong-passes.md), and was never released.

**How it showed.** One client repeated a change beyond its attempt limit 1,100 times, with evidence that was newer than a live commit's. All escalated, and none was throttled.

**Cause.** The throttle counted the escalations without votes, and these take votes. It also read the reason from before its replacement by `EVIDENCE_OMITTED`.

**Fix.** It counts every escalation beyond the limit, and reads the logged reason. A refusal does not count.

**Test.** `TestEscalationsThatTookVotesCountIfNoVoteCouldCommitThem`.

**Cost.** A throttled client's own objection waits, with a retryable error. Other clients can still submit it.
