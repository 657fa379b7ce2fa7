# A cut-off read-only validator passed the read barrier

A lead from a model that tested restores, reproduced in the simulator. A `--read-only` validator that was cut off from a running cluster passed the barrier, after which the API answers `not_found`.

**Cause.** It took the absence of new blocks as proof that the cluster serves a backup.

**Fix.** Recovery replies say whether the sender is read-only. The barrier needs `N - quorum + f + 1` such validators, so that no quorum can sign.

**Test.** `TestReadOnlyValidatorCutOffFromARunningClusterFailsTheReadBarrier`.

**Cost.** One field in a peer message. With fewer read-only validators, an absent entry is `unavailable`.
A reply counts for 1.7 s by default, so a stale answer is still possible if the others restart as signers and commit within that time.
