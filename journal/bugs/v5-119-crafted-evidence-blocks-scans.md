# V5-119: crafted evidence blocked other clients' scans for minutes

Found by a model that tested the API.

**Symptom.** Two proposers each sent one bundle of gzip items that repeat `curl `. A third client's 2 MiB of plain text then had no decision for 130 s.

**Cause.** The work limit counts bytes, and one rule takes about 100 times as long per byte as others. Such a bundle takes 280 CPU seconds, and there were two slots for long scans.

**Fix.** A long scan holds one of those slots for 2 s, then a second tier's slot for 20 s, then the last tier's. If the next tier is occupied, it is canceled and restarts there. So a scan waits only for scans of about its own length.

**Rejected.** Time slices keep the memory of every suspended scan, so the number of clients would bound the memory. A time limit would make a refusal depend on the load. Charging each rule's real cost would refuse logs that pass today.

**Test.** `TestScanWaitsOnlyForScansOfItsOwnLength`.
The script passed without reaching a long scan, because the work limit refused its items within 2 s and it ignored that error. With 450,000 repetitions instead of 600,000 it reaches one, and it now fails on such a refusal.
In one run each, the third client then waited over 130 s on release 0.4, and under 1 s with the fix.

**Cost.** Four long scans can hold memory instead of two, and each gets a fifth of the CPUs instead of a third. A scan that needs over 22 s still waits behind a crafted one.
