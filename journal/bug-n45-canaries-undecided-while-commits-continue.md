# N45: no canary was decided while commits continued

Found by a model that tested the ledger.

**Symptom.** With 4 of 21 validators and one more agent down, harmful proposals committed, and none of 30 canaries was decided.

**Cause.** A canary's wait ran by the vote clock. That stops while fewer than `q + F` are responsive, but commits need only `q`.

**Fix.** The wait also elapses whenever the domain can commit, and then leaves out the unusable validators. It still stops during a partition and while the domain waits for a lineage, which therefore judges the canaries on its return.

**Tests.** `TestCanaryIsDecidedWhileTheVoteClockIsStopped`, `TestCanaryWaitsForAnUnusableLineageOnlyIfItsDomainDoes`.

**Cost.** Blocks of version 3.
