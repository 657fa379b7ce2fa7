# A restarted ingress admitted a full burst

Found by a model that ran `TestBacklogAfterAnOutageDrainsAtFullRate` with further seeds.

**Symptom.** After a power loss during an overload, four simulated validators with a capacity of 110 decisions per second made 70 to 85.

**Cause.** The storage window shrank only if a sample found the replica unavailable. A restarted replica could become ready without such a sample, and then admitted up to 384
waiting submissions at once. That was 7 s of work for its CPUs, while its peers had to pull the evidence that they had lost.

**Fix.** A replica that recovers a safety record starts with the smallest window. A longer `maxPushWait` was tried first, and gave 80 to 96.

**Test.** That test now measures 90 to 113 with seeds 0 to 11; its limit is 88. Without the fix it fails with seeds 0 to 2.

**Cost.** The window of an idle ingress doubles every 200 ms, so part of a burst in the first 1.5 s after a restart gets a retryable error.
