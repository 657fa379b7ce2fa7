# LC1: a correction postponed a membership change during an outage

Suspected by a model that checked client histories.

**Symptom.** A change that was ordered while the clocks were ahead waited until that date, if a proposal waited for a lineage.

**Cause.** The postponement ends one decision deadline after the change's date.

**Fix.** It also ends when ledger time is before that date.

**Test.** `TestCorrectionDoesNotPostponeAMembershipChangeInAnOutage`.

**Cost.** Blocks of version 3.
