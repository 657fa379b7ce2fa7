# V5-36: slow clocks passed conflicting and withdrawn changes

## Found

Found by a model that checked a record of clients' requests under clock faults.

## How it showed

With the validators' clocks 40 s behind, a failed and withdrawn deletion outdated no earlier evidence. With an hour, the same held for a claim that expired. With 10 minutes, one denied claim erased a recorded conflict, or undid a withdrawal by a legal hold.

## Cause

The ledger took its own time as an upper bound of real time. It dated expiries and withdrawals by ledger time alone. It lowered each future date that a claim met, on the assumption that the clocks had been ahead. And it limited an objection's time to ledger time plus two minutes.

## Fix

From version 5:

- Each pass and failure is dated by the later of ledger time and the holder's signed clock. `openWrites` keeps that date, and a footprint closes no earlier. An expiry adds the window that was in force at the pass.
- A correction holds all dates for the retention period of the history, by the steady clock. No policy accepts evidence from before the correction after that. The hold also covers the bound of the writes that a full history has evicted, which the correction had lowered too.
- A date is then lowered to the latest time that a footprint can have, not to ledger time. Otherwise a second claim of the same commit could pass.
- An objection keeps its attestation's time.

## Test

`TestSlowValidatorsDateNoWriteBeforeItsPass`, `TestClaimUnderSlowClocksLowersNoDate` and `TestObjectionKeepsItsDateUnderSlowClocks` require the wrong pass in version 4 and the denial in version 5. `TestCorrectionHidesNoEvictedWrite` covers the full history. `TestNewEvidencePassesAfterACorrectionOfLedgerTime` required the immediate lowering, and now requires the hold.

`TestNoClaimPassesOnOutdatedEvidenceInTrueTime` compares random histories with an oracle that knows only true times. It has retries, late results, withdrawals, refusals, an upgrade from version 4, and clock errors of 40 s, 10 minutes and 30 days in both directions. In 12 histories of 450 steps, it finds 78 wrong passes under the rules of version 4 with right clocks and 30 with wrong ones, and none under version 5. The test requires both outcomes.

## Cost

A resource that was changed while the clocks were ahead blocks its dependents for the size of the error, at most 73 hours with the default policies. Each claimed change adds two records to the journal of `openWrites`.

At each pass and result, either the validators' clocks or the holder's must be right.

The true time of an objection that version 4 has lowered is lost, but it precedes the upgrade. So evidence from before the upgrade is `EVIDENCE_TOO_OLD` if the change or its resource has any objection of version 4 from that source (`TestObjectionThatVersion4LoweredStillStopsEarlierEvidence`). New evidence passes.

## Rejected designs and wrong guesses

- Never dating a write before the highest ledger time ever reached would postdate every write after one forward jump.
- Adding the steady time since the pass to its date would also cover a result at which both clocks are behind. But the steady clock lags in an idle log and then catches up, so a result could be dated after evidence that was collected right after it.
- Holding the whole bound of forgotten writes would stop all claims for 73 hours in a log whose first block was dated weeks ahead. Only real evictions count.
- The first test of the undone withdrawal did not fail in version 4. An objection has four records, and one claim lowers only those that it reads.
