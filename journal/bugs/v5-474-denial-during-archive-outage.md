# V5-474: A gateway that started during an archive outage forwarded a denied call

**Found by** a model that tested the gateway.

**Symptom.** Operators denied an escalation that had left the hot window. A gateway started while the object stores were unreadable, and committed and forwarded the retry.

**Cause.** Only the search for escalations, which covers seven days, led to a denial. Writes waited for the search for withdrawals alone.

**Fix.** That search also indexes the denials of the last cooldown, whose entries name their call. A commit that follows a denial of its call is not claimed during the cooldown. A later approval by operators passes.

**Test.** `TestDenialRefusesACallWhoseEscalationIsNotIndexed`, which fails without the fix. In the tester's script the retry is now `unavailable`, because the last cooldown had left the hot window.

**Cost.** A third parallel search before each claim, whose latency was not measured. A `cooldown_ms` above the execution window widens [V5-405](v5-405-new-gateway-needs-archive.md). The refused retry leaves an unclaimed commit.
The denial of a superseded escalation also refuses the call's later commits for the cooldown.

## V5-475

**Open.** Until the search for escalations has ended, the retry of a call whose open escalation has an evicted key is decided again. It can commit, within the ledger's attempt limit.
Waiting for that search would stop all writes of a new gateway during any outage of the archive. That was the first form of V5-405, and `TestNewInstanceDoesNotNeedTheArchiveBeforeTheExecutionWindow` forbids it. No other fix was tried.

**Test.** `TestOpenEscalationAnswersARetryWhileTheArchiveIsUnreadable` is expected to fail.
