# The straggler test left out proposals that reach their deadline

Found by a model that reviewed the tests. **Open** for the case with liars.

The test now counts those proposals, and permits none without liars. With 4 liars and 8 of 64 validators down, about one seed in five to nine has one among 160.

If the endorsements miss a lineage's minimum, the reason at the deadline is `lineage_minimum`. The test overlooked that until a longer safety record changed its timing, and seed 0 had such a proposal.
It now counts both reasons, and permits one such proposal with liars, where it permitted any number.

**Cause.** All working judges have answered, and their random errors leave the endorsements short of a commit. The absent validators could still commit the proposal, so it waits for them until its deadline.

**Why it stays.** A commit would break the rule, and an earlier escalation would turn a short outage into an escalation.

**Test.** `TestStragglersKeepNoProposalUntilItsDeadline` is expected to fail.

**Cost.** None.
