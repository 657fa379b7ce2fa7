# Locks and storage classes apply only to shards

**Problem.** A bucket's default retention or storage class applies to every object. A validator replaces some small objects every few seconds, so three years of Object Lock would keep millions of their versions.
In a versioned bucket, retention added delete markers and freed nothing.

| Option | Result |
|---|---|
| Retention deletes every version | The validator's credentials could then destroy what versioning is meant to protect |
| A second bucket for the small objects | Twice the configuration, and recovery needs both |
| Set the lock and the class on each upload of a shard, and leave old versions to a lifecycle rule | Chosen. `preflight` reports a missing rule, a default retention, and a rule that deletes current objects |

With SeaweedFS 4.18, a locked shard's version could not be deleted and an anchor's could. Virtual-hosted addressing is checked only in the URL that the client builds. No cloud's service was tried.
