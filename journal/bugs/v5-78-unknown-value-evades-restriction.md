# V5-78: an unknown value or a new object evaded a restriction

Found by a model that tested the Terraform connector; a review added a group in a restricted VPC, and names with a prefix.

**Symptom.** An exempt subnet whose `vpc_id` was unknown was created in a restricted VPC. A new group with a public rule committed while `security-group/*` was restricted.

**Cause.** What the plan did not show counted as unrestricted. The comparison skipped unknown values, `apply` repeated it only for the attributes in a table, a mapped change compared only those attributes, and a new object had no name.

**Fix.**

- In `gate`, a configured unknown value matches every restriction. In `apply`, it makes the write wait for a check of its final values.
- A new object affects `KIND/(new)`, or `KIND/PREFIX(new)`. `KIND/*` would have matched the restriction of each existing object.
- A mapped change compares all its values. Two exceptions keep unrelated changes passing: a restriction with `--action` does not reach the objects that only use its own, and keywords such as `type = "ingress"` are skipped, because they matched the freeze of a Kubernetes namespace of that name.

**Test.** `TestUnknownValueOrExemptionEvadesNoRestriction` tries known and unknown values, with and without an exemption, in `gate` and `apply`. Also `TestRestrictionOfAKindCoversItsNewObjects` and `TestAllValuesOfAMappedChangeAreComparedWithRestrictions`.

**Cost.** While any restriction is in force, an exempt resource with an unknown reference may need `apply`. A reviewer team needs `security-group/(new)` and the ARN of that name in its scope to approve a new group.
