# L25: after a kill of all validators on saturated CPUs, commits resume late

Found by a model that ran `declog chaos` with 64 validators on 4 to 8 cores. Open.

**Symptom.** After SIGKILL and a restart of all of them, the first commit took 10.5 to 16.5 s, against the promised 10 s.

**Cause.** Not isolated. All 64 processes open their stores and connect to each other at once, with a 16th to an eighth of a core each.

**Test.** `scale/kill-of-all-validators-delays-commits` is the expected failure. It passes by chance at times.
