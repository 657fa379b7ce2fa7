# L17: a deletion logged an old name that came from a secret

Known since release 0.4; a model that tested the Terraform connector reproduced it.

**Symptom.** A log group was named after a sensitive output of a remote state. When its block was removed, or got a constant name, the old name entered the log.

**Cause.** The origin of an old value was looked for in the present references, and a value without references counted as public.

**Fix.** While the plan has any unmarked copy or undeclared remote output, every identifier or rule that a change removes counts as sensitive. The change logs digests and wildcards. A `data.delete` must name its ARN, and each deletion its instance key, so those are errors until `declog_public` lists the resource or the outputs.

The first fix missed replacements, as a model that tested it found. It asked whether the old value is a subset of the new one, and an unknown value matches everything. So the old name was logged if the new one was unknown, and the old ID and ARN of every replacement. An unknown new value now counts as a removal. A first attempt applied that to every ID and ARN, which refused each replacement of a data store that keeps its name; those of AWS count only if they contain a value that changes (`TestIdentifierOfUnknownOriginIsNotLoggedBesideAnUndeclaredRemoteOutput`).

This does not cover a secret whose source has left the plan. That plan equals one in which the name was always public.

**Test.** `TestOldIdentifierIsNotLoggedBesideAnUndeclaredRemoteOutput` and `TestOldInstanceKeyIsNotLoggedBesideAnUndeclaredRemoteOutput`.

**Cost.** Beside such a copy, deletions of data and of `for_each` instances need `declog_public`, and removals of rules escalate.

**A second model checked the remainder.** The plans are equal, so only a rule for all plans avoids it: no old identifier without a declaration in `declog_public`. Each deletion would then need one, or affect a wildcard that every restriction of its service covers and that hides from operators what they approve.
An approval does not lift that refusal, so it was not made. The expected failure is `TestOldNameIsNotLoggedAfterItsSecretSourceHasLeftThePlan`.

**The argument is wrong for remote states.** A second tester saw that the deleted resource keeps `depends_on` with the removed source in `prior_state`, so the two plans differ.
Such an absent source now counts as a copy for that object, except a data source that returns no identifier (`TestOldIdentifierIsNotLoggedIfItsDependencyHasLeftThePlan`). Removing a data store together with a data source that it used needs `declog_public`.

**Open.** A state records no dependency on a variable. If a failed write has also removed the mark, the argument above holds.

**A model that tested that fix found a leak and two regressions.**

- A remote state dropped its sensitive output, and stayed in the plan for a public one. The deletion logged the name. A dependency on a remote state now counts unless `declog_public` lists all its outputs, or the dependent resource (`TestOldIdentifierIsNotLoggedIfItDependsOnARemoteStateWithOnlyPublicOutputs`).
  So a configuration that lists each output by name pays the cost above for the objects that depend on that state.
- A data source with `count = 0`, and one whose read is postponed, are not in `prior_state`, and counted as absent in configurations without any secret. Counting every configured block as present would reopen the leak for a source that this plan disables.
  Such a block now counts if its references lead to a sensitive value, or if the saved plan's previous state has an instance and the plan reads none. With the JSON alone, it counts if the plan has a sensitive value (`TestDataSourceWithoutValuesCountsOnlyIfItCanHaveReturnedACopy`).

**Also open.** That tester saw the deletion of a name that a sensitive key had selected (V5-301) log the name. The index leaves with the block, so the plan equals that of a public name beside any sensitive variable. The expected failure is `TestOldNameThatASensitiveKeySelectedIsNotLogged`.
[V5-421](v5-421-data-source-without-values.md) has narrowed the exception for data sources without values.

## Why the remainder has no fix in the gate

Take two histories. In one, `name = local.names[var.secret]` or `name = var.secret` gave the object its name. In the other, a constant gave it the same name. Then the block is removed. For `name = var.secret`, the variable is removed too, and a failed write has dropped the mark.
The state records neither expressions nor dependencies on variables and local values. So both histories give the same state, configuration and plan, and no function of these can log the name in one and hide it in the other.
With OpenTofu, a selected and a constant name gave the same plan and state, apart from random IDs and the time.

The gate has no other input. A record of origins in the log would cover only objects that were created through the gate, and it refuses to create these. Hence a fix must hide every old identifier that nobody has declared public.
A `data.delete` and the removal of a rule must name their object, because the evidence, the judges and the restrictions refer to that name. So each of them would be an error until it is declared, in every configuration, which ends the promise that deletions are mapped and judged.
That refusal is possible, so this is an open bug and not a limit. It would move the judgment to the author of the declaration, who can already avoid the leak by deleting the resource while its block and its secret are in the plan.

## The selected name beside its secret

A model that tested V5-421 disputed this argument for the selected name: its secret is still in the plan, so V5-421's rule could hide it, at a cost only for plans with secrets. That is correct, and two versions were built. Both hid the name in the test.

- With any sensitive value in the plan as a possible origin, the deletion of a database failed because of its own password.
- With only sensitive variables, an update of the tags of an unrelated resource affected a wildcard instead of its ARN. By the same rule, each deletion of a data store or a `for_each` instance beside a password variable is an error.

Both were dropped, because the ordinary deletion beside a secret no longer passes. The gate refuses to create a selected name, so the leak needs an object that was created without it.

## Closed in release 0.6

The [disclosure file](../decisions/terraform-disclosure-file.md) has replaced the analysis of origins. An old name needs a line with that name, whatever its origin (`TestTextFromAnUnmarkedSecretIsNotLoggedWithoutItsLine`).
The code and the other tests that are named above were deleted.
