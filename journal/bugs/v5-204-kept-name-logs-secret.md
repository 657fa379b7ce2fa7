# V5-204: An update logs a secret name that the block no longer configures

**Found** by a model that tested the Terraform gate.

**How it showed.** After a block dropped its secret `name_prefix`, or under `ignore_changes = [name]`, an update logged the name. Release 0.4 does too.

**Cause.** `terraform/statevalues.go` takes a kept identifier for a public one in these cases.

**Fix.** The code listed the ways in which a name can be of unknown origin, and each tester found another. It now lists the known ones. While the plan has an unmarked copy, all identifiers are digests unless the block sets each of them now, outside `ignore_changes`.
An AWS ID or ARN must end with such a value, or with a name that the provider has generated from its default prefix or the block's. A rule or policy logs its kept values as new ones, so `ignore_changes` on a listed attribute is an error there.

**Tests.** `TestKeptIdentifierIsLoggedOnlyIfItsBlockSetsIt`, and `TestOpenTofuPlansThatDifferOnlyInASecretLogTheSameChanges` with 66 generated resources. An earlier test required the leak: it expected a name whose prefix was only in the state.

**Cost.** Beside such a copy, a change of an object with a random ID, such as an instance or a security group, escalates with digests until `declog_public` lists the resource or the outputs.

**Open.** A second tester found two more forms. A null variable counts as configured, although the provider keeps the old name. And only the last segment of an ARN is checked, so a role's secret `path` under `ignore_changes` is logged. The scripts are `terraform/null-argument-logs-secret-name` and `terraform/ignored-path-logs-secret-in-arn`.
