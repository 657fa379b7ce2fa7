# V4-45: The attestor times out on a large bucket with Object Lock (open)

**Found by** a model, during the work on release 0.4.

**Symptom.** With 100,000 object versions, the query ends with an error after `timeout_seconds`. Nothing is attested.

**Cause.** S3 reports a legal hold and a retention only for one version at a time. No listing shows them, and setting one changes neither the ETag nor the date.

**Why it stays.** Promise W14 covers any hold on any version, so an answer needs at least one request for each version after the query's arrival. Promise W12 bounds the query at 60 s. For every rate of the store, some bucket cannot meet both, and the error is the safe result.

**Attempts.** The test's store answers about 1,300 requests per second, the measured rate. It still timed out with 256 concurrent requests instead of 32, and with one request for each version instead of two. Both changes were discarded.

The designs below were examined on paper only.

| Design | Fault |
|---|---|
| One HEAD instead of two GETs | It omits the locks without an error where the attestor lacks the permission, which can differ by key. It would only double the size |
| A cache, or a scan that a retry resumes | It misses a hold that was placed before the retry |
| S3 Inventory | It is up to two days old |
| A timeout that restarts with each batch | It gives up the bound of W12, and a gateway's `wait_seconds` ends the query anyway |

**Test.** `TestLargeBucketWithObjectLockIsAttestedInTime` is expected to fail.
