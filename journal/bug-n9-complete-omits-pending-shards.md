# N9: `history_complete` ignored stored proposals

Found by a model that tested storage. Four disks were replaced in turn, each after all validators reported a complete history. 1,792 of 2,060 pending bundles lost their evidence.

**Cause.** Only the shards of decided entries counted.

**Fix.** `history_complete`, `missing_shards` and `least_redundancy` also count each pending attempt without a synced shard that the validator has acknowledged, or that is available.
A push gets one second after the availability. Without that delay the slowest third of the validators would never be complete under load. An attempt that is neither does not count, so a faulty ingress cannot keep others incomplete.

**Test.** `TestCompleteHistoryHasDurableShardsOfStoredProposals`.

**Cost.** The report comes later, by the time that those pulls take.
