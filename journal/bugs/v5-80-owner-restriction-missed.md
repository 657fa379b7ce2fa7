# V5-80: a freeze or lock that a data source shows was missed

Found by a model that tested the Terraform connector; a review added `aws_ec2_tag`.

**Symptom.** `apply` added a rule to a frozen group whose data source was postponed. A grant to a locked principal passed if `data.aws_iam_user` read it, if the policy spelled the role in another case, or if the description asserted the lock.

**Cause.** The check looked for one attribute of one type, in the values of the plan, and found no restriction if it found no owner. It also ran only for mapped changes, so an ICMP rule in a frozen group escalated without a word about the freeze.

**Fix.** `terraform/owners.go` finds a group by its ID in any resource, and a principal by any spelling of its name. It reads descriptions too, and runs once for each rule or policy. A postponed read that can describe the owner escalates the resource.

`apply` does not depend on the plan: it reads the owner from the provider before each write, and again after a decision. An error blocks the write. A read needs every attribute of the provider's schema, so the proxy lets `UpgradeResourceState` complete a state that has only the ID.

The first fix trusted that read too far, as a model that tested it found: the provider removes the tags that `ignore_tags` selects from it too, so `apply` added a rule to a frozen group outside the plan. If `ignore_tags` can hide a protecting tag, each rule and grant now escalates under `apply` (`TestChangeEscalatesIfTheProviderCanIgnoreAProtectionTag`).

**Test.** `TestRestrictionOfAnOwnerIsFoundInAnyResource`, `TestWriteIsCheckedAgainstItsOwnerInTheCloud`, and `owners.txtar` with the real provider.

**Cost.** One or two more reads for each rule or grant, which the credentials must permit. `gate` still cannot see an owner outside the plan.

**That remainder is fixed by an escalation.** Under `gate`, a rule or grant commits only if the plan has its group, role or user itself, as a resource or a data source in the same account. One tag or a list of IDs is not enough. An IAM group has no tags, and needs nothing.
The test is `TestGateCommitsARuleOrGrantOnlyIfThePlanShowsItsOwner`. Plans that name an owner only by a constant now escalate until they have a data source.

**A plan that has not read the owner.** A second tester planned with `-target`. OpenTofu then keeps the data source's old result in `prior_state`, and `owners.go` takes it for a read of this plan, so a rule was written to a frozen group. `-refresh=false` does the same to a managed group.

The first idea was to read the targets from the saved plan. That leaves the JSON, and `-refresh=false`, which no plan records. A second was a refresh by the gate, which would run the working directory's data sources with the credentials of the applying job.
The default is now the opposite: no plan is trusted to have current tags, and each mapped change that depends on them escalates. `declog plan --create` runs the planning command itself, with an allowlist of options, and records that plan's digest in the workspace. Its plans commit as before, and so do all under `apply`.
`--simulate-evidence` fabricates that record for a plan's JSON, so that the example needs no Terraform.

The tests are in `refresh_test.go`, and `refresh.txtar` uses the real provider. A pipeline must adopt `--create` or `apply`, or its operators approve these changes.

**A forgotten owner.** A model that tested these fixes removed a frozen group from the state with a `removed` block, and added a rule to it in the same plan. Terraform 1.11 does not refresh such a resource, even under `--create`, so its old tags passed for current ones. OpenTofu 1.11 refreshes it.
An owner with the action `forget` no longer counts as read, with either program, so the rule escalates unless a data source reads the owner (`TestForgottenOwnerDoesNotShowCurrentTags`).
