# L22: stalled uploads excluded other clients' large bundles

Known from [the limits on request bodies](../decisions/admission.md).

**Symptom.** Below about 1 GiB of `memory_bytes`, two clients with stalled uploads kept a third client's large bundle from that ingress for two minutes.

**Cause.** At the total limit, a request aborted only those of a client with half as much again. Among equal shares nothing was aborted, whether or not it made progress.

**Fix.** It first aborts another client's upload that is 2 s behind 64 KiB/s. Earlier speed earns no credit, so sending all but the last byte does not help.

**Test.** `TestStalledUploadsOfEqualSharesExcludeNoOtherClient`, in which a slow upload and a complete one survive.

**Cost.** Only at that limit, an honest upload below 64 KiB/s is aborted and retried.
