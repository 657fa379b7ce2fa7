# H7: a validator never rejoined over a slow link

Found by a model that checked recorded histories. At 16 Mbit/s, a validator with an empty disk received 230 MB in 90 s for a snapshot of 4 MB, and stayed at height 0.

**Cause.** Transfers of snapshots, entries and blocks had a fixed timeout of 1.5 s, and dropped any later response.

**Fix.** The timeout is twice the time that late responses of more than `f` peers took, up to 2 minutes. Fast responses lower it again. Doubling it after each timeout would let a partition or liars raise it.

**Tests.** `TestEmptyDiskRecoversThroughSlowTransfers` and `TestTransferTimeoutRisesOnlyWithLateResponsesOfMoreThanFPeers`.

**Cost.** The first `f+1` late responses are still dropped. On a slow link, a silent peer delays the transfer by the longer timeout.
