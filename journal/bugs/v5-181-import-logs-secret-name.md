# V5-181: an import with an update logged a secret name

Found by a model that tested the fix of L17. Release 0.4 has it too.

**Symptom.** An `import` block took its ID from a sensitive output of a remote state, and the resource's block omitted the optional `name`. The update logged the name four times.

**Cause.** Only identifiers that a change removes counted as being of unknown origin. A kept one was taken to come from the block, whose references are followed, or from the provider.

**Fix.** While the plan has any unmarked copy or undeclared remote output, the identifiers of an imported object are digests. Checking for the import alone would only delay the leak until the next update. So the same holds for an AWS object whose `name`, `bucket` or `identifier` is not in its block and has no recorded prefix, which the provider sets for each name that it generates.

A later update still logs an imported ID that is none of these names, or the name of another provider's object.

**Test.** `TestIdentifierOfUnknownOriginIsNotLoggedBesideAnUndeclaredRemoteOutput`.

**Cost.** Beside such a copy, these changes affect a wildcard until `declog_public` lists the resource.

**That remainder is fixed** with [V5-204](v5-204-kept-name-logs-secret.md), which replaced the list of suspicious names by a rule for explained ones.

Release 0.6 has deleted the analysis that this fix extended, with its tests. The [disclosure file](../decisions/terraform-disclosure-file.md) covers the case (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
