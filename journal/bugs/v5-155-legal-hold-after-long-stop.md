# V5-155: retention deleted the ballots of a held entry that was pending during a long stop

Found by a model that tested the operator's procedures.

**Symptom.** The cluster stopped for longer than the retention margin while a proposal was pending. A legal hold began at its entry. Retention later deleted the blocks with its ballots, and `audit` and `recover` listed the held entry as expired.

**Cause.** The margin before a hold is meant to cover the time for which a proposal can be pending. It was measured in ledger time only, which counts a stop, while a proposal's deadlines do not. The margin of the retention period itself already applied by both clocks.

**Fix.** From protocol version 5 on, the margin of a hold also applies by the steady clock. A segment records that clock only at its seal, which can be later than a held entry. So the margin begins at the last seal that precedes the held entries in ledger time, and nothing is deleted if there is none.

**Test.** `TestLegalHoldKeepsTheBlocksFromBeforeAStop`, with version 4 and a run without a stop as its twins.

**Cost.** A rule of version 5. A hold keeps at least one more record of the catalog.

## A proposal that is pending for longer than the margin

A proposal's deadlines also stop while blocks are ordered but too little weight responds. Beyond 34 days neither clock covered that. It follows from the code, and was not reproduced on processes.

**Fix.** The margin is no longer the only evidence. From version 5 on, the ledger records a decision whose first block was sealed over half a margin earlier, at most one per subtree of the catalog. Retention keeps that subtree while the decision is held or unexpired, and keeps the blocks of each pending proposal.
Escalating such a proposal would also bound the time, but would change decisions for the sake of storage.

**Test.** `TestRetentionKeepsTheBlocksOfALongPendingDecision`, whose case of version 4 shows the deletion. **Cost.** One field of the snapshot. A decision from before the upgrade has no record.
