# CJ9: `explain` listed a gate that had passed under "denied claims"

Found by a model that tested the clients.

**Cause.** The ledger answers the holder's retry with `already_claimed`, and the gate then passes with the first grant. `explain` listed every such entry.

**Fix.** It omits those with the grant's client, claim ID and indexes, unless the claim was already recorded as applied.

**Test.** `cmd/declog/testdata/governance/claims.txtar`.

**Cost.** Up to two more searches if the decision has a denied or repeated claim.
