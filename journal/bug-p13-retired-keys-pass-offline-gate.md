# P13: retired keys pass an offline gate that has not seen the later epoch (open)

A known issue of d22e779. It lasts until that committee's last profile expires.

**Cause.** Such a gate has the same inputs as in a run in which the committee never changed, where it must pass. So no offline check can refuse the receipt.

**Rejected.** A proof of freshness from the validators, which the retired quorum can sign as well. One from the operators exists already: the profile's expiry, which they can shorten.
A maximum age of the epoch store would refuse the receipts of an unchanged committee at a gate that has only genesis. Keys that evolve do not bind a holder that keeps the old ones.

**Test.** `TestGateWithoutTheLaterEpochRefusesACheckpointOfRetiredKeys` is expected to fail.

**Cost.** None.
