# N103: a removed operator's signature displaced a valid one

Found by a model that followed up the leads of other tests.

**Symptom.** A resolution with enough valid signatures was refused, because one more signer had since been removed.

**Cause.** The ledger keeps the first `m` signatures by name, and verifies only those.

**Fix.** The ingress drops invalid and repeated signatures if enough others remain. The ledger is unchanged, so a liar still costs it at most `m` verifications.

**Test.** `TestSignatureOfARemovedOperatorDisplacesNoValidOne`.

**Cost.** None.
