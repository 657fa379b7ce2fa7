# A plan does not show all that its application does

A known issue of d22e779.

**Symptom.** Ephemeral resources and provisioners of `removed` blocks ran unseen. A certificate could name the wrong account or region. A new inline policy replaces one outside the state.

**Cause.** The mapping took what the JSON lacks for absent, and the state for current.

**Fix.** Partial. Ephemeral resources in the configuration escalate, unless their type only reads. An access key binds no account, and a deletion needs a proved region, so with a saved plan neither rests on the state.
With the JSON alone, a constant role binds only if the state confirms it, and a resource in a module only if all provider blocks agree.

**Tests.** `omissions_test.go`, `TestCallerIdentityConfirmsOnlyAStatedAccountOfItsOwnProvider`, `TestEphemeralResourceWithAnEffectEscalates`.

**Cost.** More plans need `allowed_account_ids` or the saved plan. CHANGELOG.md has the steps.

**Tried and undone.** With the JSON alone, the mapping escalated each deletion without a resource block, each account that only the state confirms, and each plan of Terraform 1.10 or later, whose JSON omits ephemeral resources.
The ordinary plans of two other reproductions then no longer committed: one that deletes a secret, and one that adds a statement.

**Open**, with expected failures in `knownissues_test.go`: those three cases, and the following. In each, the harmful document equals a harmless one that has to commit, so no rule on the plan separates them.

- A named policy can overwrite an unmanaged one.
- An update restores a kept statement that was revoked outside an outdated state. The JSON does not record `-refresh=false`.
- A document without `configuration` or its `root_module` is judged without it. Terraform writes none.
  Refusing one that still has `terraform_version`, `timestamp` and `planned_values` was tried and undone: it refused the trimmed plans of `TestPlansGiveExpectedExitCodes`, which have to keep their results.

No gate can see which file a later command applies.
