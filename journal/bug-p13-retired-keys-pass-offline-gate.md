# P13: retired keys pass an offline gate that has not seen the later epoch (open)

A known issue of d22e779. It lasts until that committee's last profile expires.

**Cause.** Such a gate has the same inputs as in a run in which the committee never changed, where it must pass. So no offline check can refuse the receipt.

**Test.** `TestGateWithoutTheLaterEpochRefusesACheckpointOfRetiredKeys` is expected to fail.
