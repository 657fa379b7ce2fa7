# V5-420 to V5-424: leaks and wrong refusals of the Terraform gate (open)

Found by a model that tested the second fixes of [V5-301](v5-301-selector-drops-mark.md) and [L17](l17-old-name-from-secret.md), whose files had predicted the first two.
Each showed with OpenTofu, the AWS provider, a mock of AWS and a development cluster, and did not show without its trigger. No fix was attempted.
The leaks also show in a build from before the first fixes, and the wrong refusals do not. The tests are expected failures in `terraform/knownissues_test.go`.

## V5-420

**A fallback of `try` shows that a template has failed on a secret.** The template has `${regex("^alpha", sensitive(file("tenant.txt")))}`, and `name = try(yamldecode(templatefile(...)).name, "not-alpha")` logs `not-alpha`.
`listFailureOperands` counts only the arguments of a decoded template, and a saved plan does not contain the template. The first fix of V5-301 refused this plan, but also each such expression without a secret.
The test is `TestFallbackOfATemplateThatFailsOnASecretIsNotLogged`.

## V5-421

**An encoded copy from a postponed or disabled data source is logged.** The description of a role equals a sensitive variable, and a log group was named `strrev(data.aws_iam_role.project[0].description)`.
Its deletion logs the reversed secret if the plan postpones the data source, or if an earlier targeted run has removed its last instance. The deletion is an error if the plan reads the data source.
`mayHaveReturnedCopy` treats such a data source as harmless if its arguments are public, and the comparison does not find an encoded value. The first fix of L17 refused both plans, but also those without any secret.
Counting such a data source whenever the plan has a sensitive value, as with the JSON alone, would cover both, at the cost of more refusals. The test is `TestEncodedCopyFromADataSourceWithoutValuesIsNotLogged`.

A removed `aws_service_principal` is missed too. `harmlessSource` assumes that it returns no identifier, but its `name` contains `service_name`. If that was a secret, and its variable is removed as well, the deletion logs it in clear text (`TestOldNameFromARemovedServicePrincipalIsNotLogged`).

## V5-422

**A value that a sensitive key has selected is logged through `tags_all` or a provider's region.** With `tags = { pool = local.names[var.tenant] }`, another resource's name is refused if it reads `tags.pool`, and logged if it reads `tags_all.pool`.
`listUnlistedInputs` follows an inert argument only to the attribute of the same name. With `region = local.names[var.tenant]` in a provider block, the region enters the log, because `checkSelectors` starts only from the arguments of the resource and from instance keys.
The tests are `TestSelectedValueIsNotLoggedThroughTagsAll` and `TestSelectedRegionOfAProviderIsNotLogged`.

A provider's region needs no selector to leak. With `region = trimsuffix(var.zone, "a")`, the plan has no mark on the region, and the comparison does not find the shortened value (`TestRegionThatAProviderComputesFromASecretIsNotLogged`).

## V5-423

**`can` shows whether a decoded secret has a member.** With `contracts = jsondecode(var.contracts)` as a local value, `can(local.contracts.alpha) ? "has-alpha" : "lacks-alpha"` logs `lacks-alpha`. The same expression without the local value is refused.
`listFailureOperands` skips a plain reference in `can` and `try`, on the assumption that its failure depends on no scalar. The members of a decoded value depend on the secret string.
The test is `TestAbsenceOfAMemberInADecodedSecretIsNotLogged`.

## V5-424

**A splat of a public attribute is refused because of another argument.** A launch template has a constant name, and a secret within `try` in its `user_data`. `name = one(aws_launch_template.web[*].name)` is an error, while `aws_launch_template.web[0].name` passes.
The reference of a splat has no attribute, so `listUnlistedInputs` follows each argument that is not inert. This is a regression of the second fix of V5-301.
The test is `TestSplatOfAPublicAttributeDoesNotDependOnOtherArguments`.

Four other plans are refused without cause:

- In a module named `data`, `listUnlistedInputs` takes a managed resource for a data source, and follows all its arguments. The launch template above is then refused without a splat (`TestSearchForSelectorsDoesNotDependOnTheNameOfAModule`).
- In a module named `ephemeral`, `isSensitiveReference` takes each variable for an ephemeral resource. `local.names[var.stage]` is refused there in a configuration without any secret (the same test).
- A role is refused if its policy document has a secret within `try` in an `sts:ExternalId`, although the log has only a digest of that value. `checkSelectors` lacks the exception of `isUnchangedDocument` (`TestSelectorInAnExternalIDIsNotRefused`).
- A remote state with `count = 0` that never had an instance counts as a secret in `findAbsentSource`. The removal of a `for_each` instance that refers to it is an error (`TestRemoteStateThatNeverHadAnInstanceIsNoSecret`).

## Further cases

The same model showed two more on real processes. They have no test of their own, and no fix was tried.

- **V5-421.** `data.aws_arn` copies a secure parameter into a name. If the deleting plan postpones that read, `mayHaveReturnedCopy` finds no sensitive value, and the secret is logged in clear text. The state keeps the dependency, so a refusal is possible.
- **V5-422.** A task definition's `family` is selected by a secret. An update logs it in the old ARN, because `checkSelectors` skips the unlisted arguments in a resource's own ARN.
