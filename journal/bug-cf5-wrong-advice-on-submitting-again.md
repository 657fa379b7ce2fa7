# CF5: the manual gave wrong advice on submitting again

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** After a withdrawal, "submit the change again" returned the withdrawn commit. Adding a shared file renewed a plan's commits, but also replaced its approved escalations. A plan of 1,300 unmapped resources was throttled after 1,025.

**Cause.** Each is intended: a retry returns the first decision, an approval covers its evidence, and one client must not flood the operators. The guides omitted that.

**Fix.** The guides name a new idempotency key, the change's own evidence directory, and the limit.

**Test.** None; no code changed.

**Cost.** None.
