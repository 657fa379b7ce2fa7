# HB6: a few slow clocks hid a lineage outage

Found by a model that tested the ledger with scripted agents. d22e779 has it too.

**Symptom.** With 3 of 15 clocks 5 s behind, a killed lineage caused no outage, and valid proposals escalated.

**Cause.** A report from a slow clock looks like one that a leader has withheld, so the ledger ignored it, and no quorum of reports remained.

**Fix.** A validator is also unusable if a quorum of responsive validators names it, more than `t` of them in fresh reports. So an honest validator observes the fault now.
Such an outage makes the domains wait, but gets no automatic waiver, which withheld ballots must never cause.

**Tests.** `TestSlowClocksHideNoOutage`. `TestWithheldReportsCauseNoOutage` is unchanged.

**Cost.** Blocks of version 3. A domain with `continue_in_outage` waits too, until the clocks are fixed or operators sign a waiver.
