# P15: `judge-overload` fails its gate, and a flood slows quiet clients

Known from the fault table. Not fixed.

**Symptom.** Two of seven runs of `declog bench --validators 16 --table judge-overload` failed `passes_gate` and the return to normal latency. Goodput was 94% or more in all.

**Cause.** In the failed run that was examined, 60 of the 61 slowest proposals were undecided members of one burst of 150, about 30 s after the flood.
The generator sends its unused share of bursts in the last second, and the row ends 14 s later. The judges take about 93 proposals at a time, for up to 9 s,
so that burst needs 18 s. No rule of admission can meet this. The workload and the row's limits were left unchanged.

Quiet clients are admitted during a flood, but when CPU time is short, they wait in the same queues for storage and checks as the flood.

**Test.** `TestFloodAtMostDoublesTheLatencyOfAQuietClient` in `internal/lab/sim` is expected to fail.
