# P9: dates and waivers after a correction of ledger time

A known issue of the release.

**Symptom.** A commit from a period in which the clocks were ahead passed the gate at its date, however long after its decision. A waiver that the jump had expired stayed expired.
The tests for this fix also showed that a waiver signed during the jump lasted until its future date.

**Cause.** All three went by dates alone. The ledger keeps a page of authorizations for as long as it gets new commits, and left the exact expiry to the gate.

**Fix.** A correction stores when the execution windows of all earlier entries end by the steady clock, and later claims on them are denied. A waiver also ends by the steady clock, and until then a correction restores it.

**Tests.** `TestCommitFromDuringAJumpCannotBeClaimedAtItsDate`, `TestWaiverThatAJumpExpiredIsInForceAfterTheCorrection`, `TestWaiverFromDuringAJumpKeepsItsDuration`.

**No fix for the offline gate.** Take one run in which all clocks jump a day ahead, and one in which the cluster is down for a day. The validators see the same, and sign the same receipt. In the second run the gate must pass at that date,
and it has only the receipt and its clock, so it passes in the first too. `TestOfflineGateRefusesACommitFromDuringAJumpAtItsDate` is expected to fail.
Both gates also refuse such a commit before its date. The entry is immutable, and the gate promises to fail if its clock is over a minute behind an entry.

**Cost.** Blocks of version 3. Corrections in earlier blocks end no execution window.
