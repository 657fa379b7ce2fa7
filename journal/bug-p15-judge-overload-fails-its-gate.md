# P15: `judge-overload` fails its gate, and a flood slows quiet clients

Known from the fault table. Both parts are open.

**Symptom.** Two of seven runs of `declog bench --validators 16 --table judge-overload` failed `passes_gate` and the return to normal latency. Goodput was 94% or more in all.

**Cause.** The row sets the load beside the flood to half of the judges' capacity, but kept bursts of up to 300. The judges take about 100 proposals at a time, for up to 9 s,
so such a burst is a second overload. With seed 1, a burst of 180 came 15 s before the row's end, and 54 stayed undecided. With seed 2, one of 166 took 27 s.
Except for one member of a later burst, every other proposal after the flood took under 14 s. No rule of admission can meet the row's limits then.

**Tried and undone.** Commit 7a43baeb limited a burst to the judges' idle calls, 50 to 60. That confirms the cause, but makes the workload easier and fixes nothing in the validators.
All six runs, with seeds 1, 2, 4 and three times 3, passed the gate. The first with seed 3 missed `normal_after_ms`.
It was not recorded; in a repetition, the last burst ended 0.1 s before the row did. A proposal that needs a second judge call can take longer than the 14 s that the row waits.

**A wrong divisor.** The judges' capacity ignored domains without panels. Once calibration gave `access` none, the row reported a goodput of 0.80 at about the same rate of commits.
Goodput now counts every validator for such a domain (`TestGoodputCountsDomainsWithoutPanels`). The offered load still follows the higher estimate, and is unchanged.

**Still open.** Quiet clients are admitted during a flood, and an ingress now encodes the clients' submissions in turn. But when CPU time is short, they share the flood's long rounds
and its queues for storage and checks. In one run at up to four times the capacity, their p99 was 3.2 s, against 5.1 s before.

**Tests.** `TestFloodAtMostDoublesTheLatencyOfAQuietClient` and `TestBurstAboveTheJudgesConcurrencyIsDecidedWithinTheDrainTime` are expected to fail.
In the latter, such a burst takes 17.4 s without any flood, which is two judge calls.

**Cost.** None.
