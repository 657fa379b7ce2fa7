# L14: an exempt tag ended a change freeze, or granted access

Found by models that tested the Terraform connector.

**Symptom.** With the example list, a plan added `Status = lifted` to a group with `Restriction = change-freeze`. No operator saw it, and the next plan's public rule passed. Another plan added a tag that an IAM policy of the same state selects.

**Cause.** An exemption skipped every check of its resource. Three denylists said which changes of existing objects were too dangerous for that, and one of them examined tags one at a time. What a tag means is decided outside the plan, so no such list can be complete.

**Fix.** An exempt write changes no existing cloud object (`terraform/newobjects.go`). It is a resource that exists only in the state, the creation of a listed type, or one of two settings of a bucket that the same plan creates. The denylists are deleted. Running the checks before the exemption would have fixed only the freeze.

Two further cases showed that "create" does not mean "new":

- The creation of a dashboard, a topic or an ECS cluster succeeds on an existing object and overwrites it, and an `aws_eip` can attach itself to an instance. This comes from knowledge of those APIs, and was not tried. The types are no longer listed, and three attributes need a decision.
- The first design compared a setting's `bucket` with the names of the new buckets. If the bucket exists, its creation fails, but Terraform still writes a setting that has the name as a constant. So the setting must refer to the bucket's block, or `apply` must have seen the creation succeed.

**Test.** `TestNoChangeOfAnExistingObjectIsExempt` exempts everything, and tries 22 types with each operation and 8 sets of values. `TestCreationThatWritesToAnotherObjectIsNotExempt` covers one of the two cases. The test of the other, a bucket's setting, was deleted when no new bucket remained exempt.

**Cost.** Updates of tags, DNS records and dashboards escalate, with one resolution per plan. So do new topics, ECS clusters, instances and databases. A stored list stays valid, and covers less.
