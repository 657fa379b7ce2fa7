# A sensitive rule hid port 22 from `0.0.0.0/0`

Found by a model that tested the connectors.

**Symptom.** The group only escalated, operators saw `(sensitive)`, and the gate passed on their approval.

**Cause.** Rules and grants were read after redaction, and Terraform marks a whole set.

**Fix.** They are read unredacted, also for combined exposure and name collisions. A change with a sensitive value becomes a gap, or blocks the plan if the shipped policy would refuse it.

**Test.** `TestSensitiveViolationBlocksThePlanWithoutShowingTheValue`, `TestSensitiveRuleCountsTowardTheExposureOfItsGroup`.

**Cost.** The block leaves no entry, and uses the shipped rules even if the log has a more permissive policy.
