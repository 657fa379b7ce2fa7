# T6: narrowings in a replaced group were still refused

**Found** by a model that tested the fix of N93. It also saw that the rules of two new `for_each` groups were merged into one range (N94).

**Symptom.** A narrowing was refused if `vpc_id` was sensitive or omitted, or if the rule had a new address.

**Cause.** The mapping compared the redacted `vpc_id`, needed the rule's own old group, and could not follow an index.

**Fix.** It compares the unredacted values, and resolves the group from the saved plan's sources (T4), including `each` and `count.index`.

**No fix exists for the remainder.** Without `vpc_id`, the new group is in the default VPC, and the plan shows that the old one was only if its state has that VPC (`TestRuleNarrowsInAGroupThatTheStateShowsInTheDefaultVPC`). A group that moves from another VPC to the default one has the same plan, so assuming that would let an approval open a port in another VPC.

**Tests.** `TestRuleNarrowsWithASensitiveVPCOrANewAddress`, `TestInstancesOfANewGroupAreJudgedSeparately`. `TestNarrowingInAReplacedGroupOfTheDefaultVPCEscalates` is expected to fail.

**Cost.** None.
