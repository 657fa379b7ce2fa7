# HB1: a retry drew every judge again within one counted attempt

Found by a model that tested the ledger with scripted agents. d22e779 has it too.

**Symptom.** A lying ingress ordered an attempt that never became available. The client's retry made all validators call their agents again while the first calls ran. The faster answers endorsed, the slower rejections were canceled, and the proposal committed.

**Cause.** Judge calls belonged to attempts. Only a finished verdict on an orphaned attempt passed to a retry.

**Fix.** A validator makes one call per proposal, and a later attempt waits for its result. The call continues when its attempt is dropped or orphaned, because canceling it would keep the fast verdicts and draw the slow ones again.
It ends with the proposal. An error that the agent attributes to the case passes on too.

**Not covered.** A validator that restarts has lost its call; see [P4](bug-p4-restart-forgets-a-draw.md).

**Test.** `TestRetryGetsTheVerdictsOfTheCallsInProgress`.

**Cost.** The call on a dropped or orphaned attempt occupies its agent until it answers. Its bundle is then outside the memory budget, for at most `max_concurrency` calls.
