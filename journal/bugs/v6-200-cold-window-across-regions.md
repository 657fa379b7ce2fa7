# V6-200: an idle cluster across regions throttled a load that it can hold

Found by a model on 64 VMs in three regions, 80 ms apart.

**Symptom.** A load that began at 2,000/s had a p99 of up to 4 s for about 10 s, and 155 proposals were refused.

**Cause.** The first second's decisions took 1.4 s instead of 0.85 s. The window tolerated 400 ms beyond its shortest delay at any distance, so it shrank.

**Fix.** [The target delay](../decisions/admission-by-littles-law.md) grows by 16 round trips. The same load then had no refusal, and a permit waited 0.015 ms on average.

**Test.** `TestIdleDistantClusterAdmitsItsPeakAtOnce`.
