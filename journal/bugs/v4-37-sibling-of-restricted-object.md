# V4-37: One segment of a restricted name blocked a resource

Known since release 0.4.

**Symptom.** The restriction of one ECS service blocked the updates of the others in its cluster.

**Cause.** A value that equals any segment of a restricted name counts as naming it, because a change of a parent can change its children.

**Fix.** An existing object whose ARN differs only in its last segment is no parent, so its values are compared only with the last segment and the whole name.

**Test.** `TestRestrictionOfAServiceDoesNotCoverAnotherOneInItsCluster`, formerly an expected failure. A new sibling has no ARN yet, and is still blocked.
