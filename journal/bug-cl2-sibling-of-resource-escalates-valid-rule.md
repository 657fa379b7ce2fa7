# CL2: a constant beside a resource in an object made a valid rule escalate

**Found** by a model that tested the fixes of the connectors. It is a regression from the last fix of [CB7](bug-cb7-copied-tags-all-leaks-default-tag.md).

**Symptom.** With default tags from a module, a rule escalated as sensitive if its CIDR was `each.value.cidr`, and `each.value` also held a security group.

**Cause.** Each argument that derived from a resource without naming one of its attributes counted as a read of the default tags. That included the other members of an enclosing object.

**Fix.** That rule is removed. A narrower one would still take `each.value[var.name]` for a read of the resource.

**Test.** `TestSensitiveDefaultTagInAWholeResourceIsHidden`.

**Cost.** A sensitive default tag that is read under a computed attribute name enters the log again, which is far rarer than a resource in an object. It is listed under CB7.
