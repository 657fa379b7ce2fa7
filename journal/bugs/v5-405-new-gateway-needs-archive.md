# V5-405: A gateway that starts can need the archive

**Found by** a model that tested the fixes of the gateway and the attestor.

**Symptom.** With unreadable object stores, the log committed and a running gateway forwarded. A gateway that started answered every write with `unavailable`, in 2 of 2 runs.

**Cause.** A regression of [V5-241](v5-241-running-gateway-misses-withdrawal.md): the first search for withdrawals covered seven days.

**Partial fix.** It now covers the longest execution window of any epoch and one minute, because a withdrawal matters only until its authorization's execute-by time.
The tester's script passed once with a build whose default window was 10 s, after a pause of 80 s.

**Still open** if entries of that period have left the hot window, as in the tester's script. The archive may then hold the only record of a withdrawal. Undoing V5-241 would forward withdrawn calls, which is worse.

**A failed attempt.** A call whose commit is its first generation skipped the failed search. The test below then passed. But an evicted call also starts at its first generation, so `TestRunningInstanceFindsTheWithdrawalOfAnEvictedCall`, with an unreadable archive, forwarded a withdrawn call.
A fix needs the ledger to keep withdrawals by claim ID. Since [V5-474](v5-474-denial-during-archive-outage.md), the search also covers the cooldown. Since [V5-475](v5-475-open-escalation-decided-again.md), writes also wait for the search for escalations, so the period is seven days again.

**Test.** `TestNewInstanceDoesNotNeedTheArchiveWithinTheExecutionWindow` is expected to fail.
