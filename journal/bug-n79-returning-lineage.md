# N79: a returning lineage never judged the proposals that waited for it

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** After agents had answered `INTERNAL` or with another version for a while, the pending proposals escalated without a further call.

**Cause.** Those failures reached the voter as votes.

**Fix.** A timeout or another version is repeated like `UNAVAILABLE`, under a provisional abstention. An error on a case is repeated only after the judge has also failed a probe and recovered. Otherwise an agent that fails instead of rejecting would draw until it endorses.

**Test.** `TestReturningLineageJudgesTheProposalsThatWaited` and `TestCaseOnWhichAWorkingJudgeFailsIsNotRepeated`.

**Cost.** An agent with the wrong version gets each pending case again every few seconds, and the entry shows `judge_unavailable` for it.
