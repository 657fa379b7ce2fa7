# Only operators waive a lineage

## Problem

With `continue_in_outage`, the ledger waived a lineage that a quorum reported as unusable. Three expected failures showed a commit without a lineage that had no provider outage:
[its agents crashed on the proposal](../bugs/outages.md#p7-crashing-evidence-removes-veto), [it was cut off](../bugs/outages.md#n22-partition-removes-lineage-veto), or [its link queued](../bugs/outages.md#n25-flood-waives-slow-link).
Each run looks to the others like an outage, so no detector can fix it. But a partition must never change an answer.

## Decision

| Option | Result |
|---|---|
| Keep it as an option | Logs that began with revision 2 of the shipped policies have it without having chosen it |
| Waive only a lineage that reports its own failure | Closes the partition, but not the crash |
| Remove the field from stored policies | Changes their digests, and so invalidates their profiles |
| **Ignore the field from version 4, and refuse it in new policies** | Chosen |

The first block of version 4 logs the outage again without its waiver, before any vote counts. `automaticwaiverreplay.go` has what the replay of versions 2 and 3 needs.
Outages are still detected, because they stop deadlines and admission.

The refusal is in the tools and the ingress, and not in the ledger. Operators who bypass both only install a field without effect, so a further versioned rule would gain nothing.

**Verifiers cannot tell.** An entry names neither its block's version nor the kind of its waiver, and a later checkpoint may certify an old entry. They therefore accept `waived_lineage` as before, on the checkpoint's signatures.
The chaos checker reads the whole log of a new cluster, so it refuses any waiver without signatures.

## Cost

No latency changes without an outage. During one, nothing commits until the lineage returns or operators sign; the shipped policies already behaved so.
The rows `lineage-killed` and `models-down` therefore measure the recovery, and no longer a p99 of 1.2 s during the outage.
One run each, with 40 validators on 4 CPUs at 8 proposals/s and an outage of 8.75 s, had gaps of 9.6 and 8.7 s, and a commit 1.0 and 0.7 s after the return.
`models-down` missed its target for a normal p99. A second run met it, and the old build missed it: about 80 samples are too few for that figure.

A signed waiver does not end with the outage. Operators must end it, or let it expire.

Without tests and generated code, about 210 lines are removed and 200 added, of which 120 only moved to the replay file. That file's 142 lines go with the replay of version 3.

## Three limits

| Bug | Finding | Why no protocol does better |
|---|---|---|
| [P6](../bugs/calibration.md#p6-withheld-vote-delays-suspension) | Not gone. Its test waited 10 s, but the fixture's judge timeout is 10 s, so the delay of half of that was over | A withheld vote equals a slow one until it arrives. An entry is immutable, and needs the late endorsement that excludes a slow validator |
| [W1](../bugs/tests.md#w1-straggler-test-omits-deadlines) | Not gone. Its test tried seeds 0 to 3; of seeds 4 to 21, four show it | The absent validators could commit the proposal. A short outage equals a long one until they return |
| [P22](../bugs/overload.md#p17-p22-lineage-faults-lower-throughput) | With 16 validators at 10/s, a hanging lineage leaves 2 decisions a second, each after the judge timeout. A waiver restores 10/s at 245 ms | A model that hangs equals a slow one that is about to reject |

Each now has a directed test of what the system does. That of W1 runs both continuations of the same prefix.
