# CB8: a sensitive output with the members `id` and `arn` hid nothing

Found by a model that tested the connectors. It was a remainder of CA3.

**How it showed.** Another member of such an output appeared in the change of an unmapped resource.

**Cause.** `addOutputMembers` took each object with both members for a whole resource, which has marks of its own.

**Fix.** It skips only the members that equal the attributes of the resource with that ARN.

**Tests.** `TestSensitiveOutputHidesOnlyMembersThatItsResourceLacks`. One case of `TestValueOfASensitiveOutputIsHidden` expected the leak, and is now stricter.

**Cost.** The other members of such an output are hidden, as in CA3.
