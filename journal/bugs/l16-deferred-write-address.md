# L16: a deferred write was checked and logged under another resource's address

Known since release 0.4 as a wrong address. A model that tested the Terraform connector showed that it also passes a restricted write and logs a secret.

**Symptom.** Of two rules with equal known values, the one in a frozen module reached AWS under the other's address. Of two policies, the one with a part of a secret was checked with the other's references, and committed in clear text.

**Cause.** The plugin protocol has no addresses. `apply` took the first resource that matched, and all later checks used that guess.

**Fix.** A write has all matching resources as candidates, including those that were already written (`terraform/candidates.go`). It is mapped once for each distinct block, and any error blocks it. `terraform.affects` has every address. If the decision on a known resource covers the write, the addresses of its deferred candidates are checked too.

Two details did not work as first designed. A common prefix with `*` as the address would match unrelated restrictions, so the address ends in `(one of N)`. And without their addresses, two equal writes became one change, whose decision can be claimed only once; its digest now includes the number of the occurrence.

**Test.** `TestEveryOrderOfAmbiguousWritesGivesTheSameChanges`, `TestWriteIsBlockedIfAnyCandidateDerivesFromASecret`, `TestDecisionOnAKnownResourceDoesNotHideARestrictedCandidate` and `TestManyCandidatesAffectTheirCommonPrefix`.

**Cost.** One blocked candidate blocks all of them, until their dependencies are applied and a new plan shows their values.
