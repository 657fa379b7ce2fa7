# FD3: the loop read a restoration's parts while a job wrote them

Found by a model that ran validators under the race detector.

**Cause.** The report of the last holder's answer started the job, and the same callback then read the parts.

**Fix.** It reads them before the report. No other callback of a hedged request reads state after its report.

**Test.** `TestLoopReadsNoPartWhileAJobStoresThem`.

**Cost.** None.
