# V5-274: a simulator test of slow evidence depended on its seed

Found when an edit of the deletion policy changed the simulator's random numbers, and `TestSlowEvidenceDoesNotChangeTheLeader` failed.

**Cause.** The test required that one of its random requests is refused within 4 s. That needs an ingress that is full, and a request that happens to reach it afterwards. Of seeds 0 to 23, it failed on 4 before the edit, and on 5 after it. On seed 0, an ingress was full only just in time, and no request followed.

**Change.** The load, the seed and the 4 s stay. The test polls the ingresses' own check, then sends one request to the full one, and requires its refusal. It passes on seed 0, and still fails on 6 of the 24 seeds.

**What failed.** Two unhedged requests that fill one ingress did not help: it failed on 17 of 24 seeds at a slow ingress, whose pushes reach a quorum after all, and on 10 at a fast one. An ingress refuses 2.5 s after its base delay, which can itself be 2.5 s. So the design promises a refusal after 5 s, and the test's 4 s hold only on some schedules. The limit was left as it is.

A second model found the new form slightly weaker, because the random load itself need no longer be refused, and acceptable: it fails without the evidence delay.

**The cause in the system.** A pause of all storage raises the base delay by twice its length, and the ingress refused only 2.5 s beyond the base delay. So the pause excused itself, and an ingress that stored nothing kept admitting for 5 s.
Now only 500 ms of a base delay count toward that limit until a stored submission has shown more. `TestPauseOfAllStorageDoesNotPostponeItsOwnRefusals` shows it.

The simulator's test is unchanged, and passes on 47 of the seeds 0 to 47. On seed 12, the clients' hedges get every proposal stored within 2.3 s, so no ingress has a reason to refuse.

**Cost.** After a sudden pause of storage, refusals begin at 3 s instead of 5 s.
