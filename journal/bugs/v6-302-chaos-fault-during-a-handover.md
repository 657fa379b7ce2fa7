# V6-302: `declog chaos` fails if a kill spans the end of a handover

Found by a model [on real processes](../measurements/faults-after-the-hard-cases.md), in run 25. Open. It affects only the test command.

**Symptom.** With `--fault replace-validator@10s --fault kill-all@40s+2s`, the handover ended between the kill and the restart.
The run failed `commits-resume` with "restart validator-12: it is still running". Seeded faults never overlap, so only `--fault` can cause it.

**Cause.** `runOnProcesses` looks up a validator's process at each call, and the end of the handover swaps it. The kill hit the departed process, and the restart the new one.

**Proposed fix.** Resolve a fault's processes once at its start, and include both processes during a handover.
