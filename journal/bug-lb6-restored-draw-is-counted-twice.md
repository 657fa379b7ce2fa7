# LB6: after a crash and a state transfer, a draw counted twice

Found by a model that tested the [fix of P4](bug-p4-restart-forgets-a-draw.md).

**Symptom.** A lineage that was killed between its judge calls and the finalization of their block later abstained on the change's third attempt, which escalated.

**Cause.** A validator ended an uncounted draw only when it executed the admission or the decision. A snapshot skips both.

**Fix.** After a restore of the ledger, it looks its uncounted draws up in the store every second, and ends those that have an entry.

**Test.** `TestDrawThatWasDecidedDuringAStateTransferDoesNotCountTwice`.

**Cost.** A safety record has the whole ID of each such proposal, 16 bytes more.

**What remains.** The draw still counts twice until history repair has fetched the entry, or if the proposal expired without one. The cooldown counts by change and names no proposal, so the snapshot is the same whether this proposal expired, or was orphaned while another of its change did. Dropping the draw would permit an extra one in the second case. `TestDrawThatExpiredDuringAStateTransferDoesNotCountTwice` is expected to fail.
