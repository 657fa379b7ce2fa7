# V5-169: `apply` blocked the second of two groups that differ only in an inline rule

Found by a model that tested the fix of L16, which caused it. Release 0.4 does not have it.

**Symptom.** Two security groups with one `name_prefix` had an unknown ingress range each and a common egress rule. The second write ended with "authorization is already claimed", and the plan stayed half applied.

**Cause.** Since L16, both writes have the address `(one of 2)`. A counter kept the changes of writes with equal final values apart. It assumed that different values give different changes, but the description of a mapped change omits the group's other rules. So the common rule was one change, and both writes had the number 1.

**Fix.** The keyed digest of such a change covers all values of its write, and the number. It no longer depends on what the description shows, and the order of the writes still does not matter.

**Test.** `TestWritesThatDifferOnlyInAnInlineRuleShareNoChange`.

**Cost.** None.
