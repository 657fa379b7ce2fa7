# CG6: a lifted freeze blocked the rules of its group

**Found** by a model that tested the connectors' fixes.

**Symptom.** With the tags `Restriction = "change-freeze"` and `Status = "lifted"`, each command failed.

**Cause.** The fix of CE3 searched each tag alone.

**Fix.** A status tag with the value "lifted" releases a restriction in the value of another tag. Other negative statuses, such as `Enabled = "false"`, may describe the resource, so they escalate.

**Test.** `TestStatusTagLiftsAFreezeInAnotherTagValue`.

**Cost.** Those escalations.
