# V5-155: retention deleted the ballots of a held entry that was pending during a long stop

Found by a model that tested the operator's procedures.

**Symptom.** The cluster stopped for longer than the retention margin while a proposal was pending. A legal hold began at its entry. Retention later deleted the blocks with its ballots, and `audit` and `recover` listed the held entry as expired.

**Cause.** The margin before a hold is meant to cover the time for which a proposal can be pending. It was measured in ledger time only, which counts a stop, while a proposal's deadlines do not. The margin of the retention period itself already applied by both clocks.

**Fix.** From protocol version 5 on, the margin of a hold also applies by the steady clock. A segment records that clock only at its seal, which can be later than a held entry. So the margin begins at the last seal that precedes the held entries in ledger time, and nothing is deleted if there is none.

**Test.** `TestLegalHoldKeepsTheBlocksFromBeforeAStop`, with version 4 and a run without a stop as its twins.

**Cost.** A rule of version 5. A hold keeps at least one more record of the catalog.

**Remaining.** A proposal's deadlines also stop while blocks are ordered but too little weight responds. If that lasts longer than the margin, 34 days by default, neither clock covers it. That follows from the code, and was not reproduced.
