# V5-241: A running gateway missed the withdrawal of an evicted call

**Found by** a model that read the code.

**Symptom.** Operators withdrew an unclaimed commit, validators evicted its key, and a retry committed anew and was forwarded.

**Cause.** Each instance searched for withdrawals once a minute, and went on if that search failed or had not ended. It also ignored a withdrawal if the ledger named an earlier cause, such as a suspension.

**Fix.** Before each claim, the instance indexes the withdrawals and harmful labels up to the request's latest entry. Concurrent requests share one search. Any withdrawn authorization of the call refuses it until its execute-by time.

**Tests.** `TestRunningInstanceFindsTheWithdrawalOfAnEvictedCall` and `TestNothingIsForwardedWhileWithdrawalsCannotBeSearched`. Both tests of three gateways now check that no commit overrules an earlier withdrawal.

**Cost.** One round of two parallel searches before each claim. The gateway's added latency for HTTP was 81 ms at the median in one run, against 4 to 5 ms measured earlier on another machine. Writes are `unavailable` while the search fails, which after a start can depend on the archive. The refused retry can leave an unclaimed commit.

**Not chosen.** The ledger could deny a claim that has not seen the last withdrawal, as it does for restrictions in an observed domain. That would save the search, but adds state to the snapshot.

**A regression,** found by a model that tested the fix: a gateway that starts needs the archive ([V5-405](v5-405-new-gateway-needs-archive.md)).
