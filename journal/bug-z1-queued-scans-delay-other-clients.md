# Z1: one client's queued scans delayed other clients' large bundles

Found by a model that tested the fix of N84, which caused it.

**Symptom.** While one client submitted 10 gzip logs of 8.9 MB, another's bundle of 600 KB took 27 s or more.

**Cause.** A request holds its part of the limit on unstored bytes during its secret scan. That FIFO semaphore had no share per client.

**Fix.** A client holds or waits for at most 3/4 of the limit. The other bundle now takes at most 1.6 s, and the burst of N84 peaks at 469 MiB of 512.

Two such clients still filled the limit. A large bundle is therefore scanned before it takes any of those bytes. It then waits only for a slot of its own scan queue.

**Tests.** `TestBacklogOfOneClientLeavesUnstoredBytesToOthers` and `TestLongScansOfTwoClientsLeaveUnstoredBytesToOthers`.

**Cost.** A single client has a quarter fewer unstored bytes. Other clients can use that quarter beside a bundle above the limit.
A large bundle is hashed once more, and can be refused for load after its scan.
