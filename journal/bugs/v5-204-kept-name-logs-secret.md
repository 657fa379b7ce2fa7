# V5-204: An update logs a secret name that the block no longer configures

**Found** by a model that tested the Terraform gate.

**How it showed.** After a block dropped its secret `name_prefix`, or under `ignore_changes = [name]`, an update logged the name. Release 0.4 does too.

**Cause.** `terraform/statevalues.go` takes a kept identifier for a public one in these cases.

**Fix.** The code listed the ways in which a name can be of unknown origin, and each tester found another. It now lists the known ones. While the plan has an unmarked copy, all identifiers are digests unless the block sets each of them now, outside `ignore_changes`.
An AWS ID or ARN must end with such a value, or with a name that the provider has generated from its default prefix or the block's. A rule or policy logs its kept values as new ones, so `ignore_changes` on a listed attribute is an error there.

**Tests.** `TestKeptIdentifierIsLoggedOnlyIfItsBlockSetsIt`, and `TestOpenTofuPlansThatDifferOnlyInASecretLogTheSameChanges` with 66 generated resources. An earlier test required the leak: it expected a name whose prefix was only in the state.

**Cost.** Beside such a copy, a change of an object with a random ID, such as an instance or a security group, escalates with digests until `declog_public` lists the resource or the outputs.

**Two more forms.** A second tester set the name to a null variable, which counted as configured although the provider keeps the old name. And only the last segment of an ARN was checked, so a role's secret `path` under `ignore_changes` was logged.

Excluding null variables would have missed an empty string, a conditional and `try`. In an update, an argument now counts only if its expression is on a list of those that provably have a value (`nonemptyarguments.go`). Each segment of an ID or ARN, except its location and kind, must come from such an argument.
The search for the same mistake found that a role's new inline policy logged such a name as its principal. That is an error now (`TestGrantDoesNotLogARoleNameThatOnlyTheStateHas`).
Beside a copy, a name from a function such as `format` is now a digest in an update.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
