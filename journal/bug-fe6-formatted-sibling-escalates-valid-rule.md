# FE6: a formatted constant beside a resource makes a valid rule escalate

Found by a model that tested the fix of [CL2](bug-cl2-sibling-of-resource-escalates-valid-rule.md), of which it is an open remainder.
With default tags from a module, `cidr_ipv4 = format("%s/24", each.value.network)` counts as sensitive if `each.value` also holds a security group. A string template commits, as does an object with only the group's ID.

**Cause.** For the arguments of functions that can read a whole resource, `searchReference` counts each member of such an object as a resource, unless it is named like an attribute.

**Fix.** None was tried.

**Test.** `TestFormattedSiblingOfAResourceIsNotSensitive` is expected to fail.

**Cost.** None.
