# L25: after a kill of all validators on saturated CPUs, commits resume late

Found by a model that ran `declog chaos` with 64 validators on 4 to 8 cores. Open.

**Symptom.** After SIGKILL and a restart of all of them, the first commit took 10.5 to 16.5 s, against the promised 10 s.

**Cause.** Partly isolated. All 64 processes open their stores and connect to each other at once, with a 16th to an eighth of a core each.
With version 6, on cores that also lost time to the hypervisor, the cluster then changed its term for five minutes. Probes, complaints and timeouts between all pairs are the probable cause: the transport was the largest part of the profile, and a larger cluster counted mostly such messages.
[They now pause](../decisions/large-committees.md#control-messages), which let a like cluster recover after 40 s.

**Test.** `scale/kill-of-all-validators-delays-commits` is the expected failure. It passes by chance at times.
