# Bugs in the Terraform connector

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## A plan's effects and accounts were mapped wrongly

<a id="ca2-denied-plan-exits-as-approved"></a>

### CA2: a plan with a denied change exited as approved

**Found** by a model that tested the connectors.

**Symptom.** With one approved and one denied change, `submit` exited with 6. The gate still blocked.

**Cause.** A plan's exit code was the lowest of its changes.

**Fix.** A denial outranks escalations, timeouts and approvals.

**Test.** `TestDenialOutranksApprovedAndPendingChanges`.

**Cost.** None.

<a id="cd6-terraform-comment-refused-as-plan"></a>

### CD6: Terraform source with a comment was refused as a plan

**Found** by a model that tested the connectors and clients.

**Symptom.** `# The database must be reachable` before a resource gave a finding.

**Cause.** The rule `terraform-text` accepted any text before the verb.

**Fix.** It requires a resource address there.

**Test.** `TestCommentInTerraformSourceIsNoPlan`.

**Cost.** None.

<a id="cd10-narrowing-across-statements-refused"></a>

### CD10: a narrowing that merged two statements was refused

**Found** by a model that tested the connectors and clients.

**Symptom.** One statement with two narrower source ranges failed `duration_limit`.

**Cause.** One old statement had to cover all values of a condition.

**Fix.** A test that holds for any one of its values is split, and each case may have another old statement, for up to 4,096 cases.

**Test.** `TestStatementNarrowsTheUnionOfSeveral`.

**Cost.** None.

<a id="cg3-moved-admin-policy-can-be-approved"></a>

### CG3: a policy that moved to a new role counted as already granted (partly fixed)

**Found** by a model that tested the connectors' fixes.

**Symptom.** A permanent `iam:*` for `one(aws_iam_role.new[*].id)` escalated instead of being refused.

**Cause.** The fix of CE1 took each unresolved principal of an unknown policy for the old one.

**Fix.** The evaluator traces the IDs of principals. The old principal is assumed only if the plan postpones a data source other than a policy document, or replaces a principal under its name. In those plans the bug remains for a principal that cannot be traced, because a refusal would bring back CE1.

**Failed attempts.** Taking an untraceable principal for a new one refused unchanged policies, first as CE1 and then as [CH2](#ch2-unchanged-policy-with-computed-role-refused).

**Test.** `TestPolicyThatMovesToANewRoleIsNewAccess`. `TestPolicyThatMovesToAnUnresolvedRoleIsNewAccessDespiteAPostponedRead` is expected to fail.

**Cost.** An unchanged unknown policy is judged as new access if its role is an unknown attribute of another managed resource, as before CE1.

<a id="ephemeral-resource-without-instances"></a>

### An ephemeral resource with `count = 0` escalated its plan

**Found** as a lead by a model that tested the connectors. A regression of the fix of P10.

**Cause.** The mapping listed each `ephemeral` block of the sources, whatever its instances.

**Fix.** It skips the block if `count` or `for_each` provably gives it, or a module around it, no instance. The proof uses only constants, operators, locals and variables that are not ephemeral.
It excludes the numbers of root variables, which the plan's JSON rounds.

**Test.** `TestEphemeralResourceWithoutInstancesHasNoEffect`.

**Cost.** None.

<a id="exempt-alarm-overwrites-alarm"></a>

### An exempt alarm could overwrite an existing one

Found by a model that read the code.

**Symptom.** The example list exempted new alarms. `PutMetricAlarm` replaces an alarm of the same name, with its actions. This was not run against AWS.

**Cause.** The plan shows only a creation.

**Fix.** The example list no longer covers alarms.

**Test.** `TestExampleExemptionsDoNotCoverAnAlarm`.

**Cost.** New alarms need a decision.

<a id="g1-access-key-in-other-account"></a>

### An access key took the account of another provider block

Found by a model that tested the connectors.

**Symptom.** A grant through an alias with B's key was certified for A.

**Cause.** The key counted as a binding, and the account came from any caller identity in the plan.

**Fix.** A key binds only the one account that the caller identities and mapped resources of its own block show. With `-refresh=false` and a changed key, the ARNs of the state can be outdated.

**Test.** `TestCallerIdentityBindsOnlyItsOwnProvider`.

**Cost.** A key without such evidence escalates.

<a id="g2-provider-local-name"></a>

### A module's local name for the provider hid the root's role

Found by a model that tested the connectors.

**Symptom.** A grant was certified for `--account` and applied to the role's account.

**Cause.** The module's entry in the JSON has no expressions, which counted as credentials from the environment.

**Fix.** The saved plan records the resolved provider. Without it, such an entry stands for every block of the provider.

**Test.** `TestProviderOfTheSavedPlanOverridesThatOfTheJSON`.

**Cost.** It reads three fields of the saved plan's internal format. If none is readable, the rules for the JSON's provider keys apply.

<a id="g3-grant-of-other-account-narrows"></a>

### A new grant counted as a narrowing of one in another account

Found by a model that tested the connectors.

**Symptom.** A permanent `*` on `*` escalated instead of being refused.

**Cause.** Principals were identified by name alone.

**Fix.** An old grant counts only with the same bound account, or the same provider block whose credentials do not depend on `for_each`.

**Test.** `TestRolesOfDifferentAccountsAreDifferentPrincipals`.

**Cost.** Moving a permanent grant between two unbound provider blocks is refused.

<a id="g4-policy-names-collide-across-accounts"></a>

### Policies of one name in two accounts collided

Found by a model that tested the connectors.

**Symptom.** Both escalated, because each could overwrite the other.

**Cause.** Principals were identified by name alone.

**Fix.** Policies do not collide if both accounts are bound and differ.

**Test.** `TestRolesOfDifferentAccountsAreDifferentPrincipals`.

**Cost.** None. With the JSON alone and no state, `--account` binds nothing, so both still escalate.

<a id="g9-narrowing-with-replaced-role"></a>

### A narrowing was refused if its role was replaced

Found by a model that tested the connectors.

**Symptom.** `s3:*` to `s3:GetObject` exited with 3.

**Cause.** The new role's ID is unknown, so no old grant matched.

**Fix.** The policy's reference is followed to a principal that is replaced under the same name. The change escalates.

**Test.** `TestPolicyNarrowsOnlyIfItsRoleIsReplacedUnderTheSameName`.

**Cost.** None.

<a id="g11-refused-plan-becomes-approvable"></a>

### G11: a refused change could be approved after its fourth submission

**Found** by a model that tested the clients and connectors.

**How it showed.** A plan that opens port 22 to everyone was refused three times, then escalated at the attempt limit, and passed the gate on the printed approval.

**Cause.** Such an escalation takes no votes, like one of a suspended or uncalibrated domain, and nothing else evaluated the obligations that read only the change.

**Fix.** `resolve`, `show`, `sign` and the ingress refuse the approval of a change that breaks such an obligation, also if a further member makes it match no domain.

**Test.** `TestNoApprovalOverridesARuleOnTheChange`.

**Cost.** Operators who want such a change must change the policy. A group with one such member cannot be approved until that member is denied.

<a id="n34-deletion-in-other-account"></a>

### A deletion passed for another account

Found by a model that tested the connectors.

**Symptom.** With `--account B` and a state in A, the gate passed on A's approval and backup, and B's log group was deleted.

**Cause.** The ARN's account replaced the bound one, so the state was compared with itself.

**Fix.** The target has only the bound account. A resource escalates if its ARN, or another ARN or caller identity of its provider block, is in another account. A deletion also escalates if its region differs or comes from the environment.

**Test.** `TestDeletionEscalatesUnlessItsARNIsInTheTarget`.

**Cost.** Such deletions need operators.

<a id="n35-grant-in-other-account"></a>

### A grant was certified for one account and applied to another

Found by a model that tested the connectors.

**Symptom.** It showed with an empty provider block in a module, an ephemeral variable, a template around a variable, and `dynamic "assume_role"`.

**Cause.** The plan's JSON omits templates, functions and dynamic blocks, and guesses each resource's provider from local names.

**Fix.** Provider blocks are parsed from the saved plan with `hashicorp/hcl`, and each change's provider is read from the plan's protobuf. What stays unproved escalates. Operators such as `==` are not evaluated, because the plan has variables before their type conversion. Accepting any variable that is a whole role ARN was rejected: `replace(var.role, ...)` has the same JSON. Of 16 further configurations from OpenTofu, none passed for a wrong account with the saved plan. With the JSON alone one did: a dynamic role after a constant one.

**Test.** `TestSourcesOfASavedPlanBindTheAccount`, `TestModuleProviderWithoutExpressionsCanBeAnyConfiguration`.

**Cost.** With the JSON alone, variables bind nothing, and `--account` binds only if the state confirms it. The program links an HCL parser.

<a id="n37-incomplete-arn"></a>

### N37: a grant on an incomplete ARN committed

**Found** by a model that tested the connectors.

**How it showed.** A grant on `arn:aws:sqs`, which IAM completes with wildcards, committed and passed the gate.

**Cause.** `least_privilege` looked only for `*` and `?`.

**Fix.** In revision 3 of the access policy, a resource whose first field is `arn` needs all six fields, and the last may not be empty. Statement resources must lie within that resource.

**Test.** `TestIncompleteARNIsAWildcard`.

**Cost.** It needs the new policy revision.

<a id="n41-foreign-change-in-plan"></a>

### N41: `resolve --plan` approved a foreign change that passed the gate alone

**Found** by a model that followed up other finds.

**How it showed.** A change with `"Terraform": {"Plan": ID}` was approved with that plan, and the gate took it for a change outside any plan.

**Cause.** The queue read the member without regard to case, and the gate exactly.

**Fix.** Both call `verify.FindPlanID`.

**Test.** `TestOnlyTheMemberThatTheGateReadsNamesAPlan`.

**Cost.** None.

<a id="n91-unstable-plan-digest"></a>

### One saved plan had a different digest in each command

Found by a model that tested the connectors.

**Symptom.** The pipeline failed at random if an inline rule used two variables.

**Cause.** `show -json` prints some sets in a random order.

**Fix.** A saved plan's digest covers its bytes alone, which must not change during `show`. The digest of JSON sorts `references` and `relevant_attributes`.

**Test.** `TestDigestIgnoresOnlyTheOrderOfSets`, `TestSavedPlanMustNotChangeDuringShow`.

**Cost.** All plan digests change, so a plan that was submitted before the upgrade needs new evidence and decisions.

<a id="n93-narrowings-refused"></a>

### Narrowings were refused

Found by a model that tested the connectors.

**Symptom.** It showed for a replaced group, merged port ranges, policy variables and three condition operators.

**Cause.** The coverage tests knew none of these forms.

**Fix.** Ports are compared per interval, equal variables as symbols, and more operators by implication. A rule follows its reference to a replaced group. Only the sources of a saved plan prove a reference (T4). With the JSON alone, a rule follows a group's ID if that is its only reference: an ID is random, so no template makes it another group's. A function can discard it on purpose, but can equally make the CIDR unknown, and both escalate. A role's name is often part of another's, so its narrowing still needs the saved plan. Escalating all that is undecidable would let an approval override the policy.

With a saved plan, an evaluation of the sources also follows a group's ID through common functions and known conditions. With the JSON alone, the only reference may pass through the variables and outputs of modules.
That JSON omits locals, so no fix exists for those.

**Test.** `TestOnlyAWiderStatementIsANewGrant`, `TestPolicyVariableIsNotCoveredByItsSpelling`, `TestMergedPortsNarrowOnlyIfEachWasOpen`, `TestRuleNarrowsOnlyInTheReplacementOfItsGroup`, `TestRuleFollowsItsOnlyReferenceWithJSONAlone`, `TestRuleFollowsItsGroupThroughFunctionsAndConditions`, `TestRuleFollowsItsGroupThroughAModuleWithJSONAlone`.

**Cost.** None.

<a id="n95-targeted-plan-rejected"></a>

### Targeted plans were rejected as edited

Found by a model that tested the connectors.

**Symptom.** Saved plans of `-target`, `-exclude` and `-refresh-only` exited with 1.

**Cause.** OpenTofu does not mark them, so they look filtered.

**Fix.** JSON that comes from the saved plan, or matches it, skips that check.

**Test.** `TestOnlyASavedPlanMayOmitAPendingDeletion`.

**Cost.** None. The JSON alone is still rejected.

<a id="n96-policy-collides-with-itself"></a>

### A policy's update collided with itself

Found by a model that tested the connectors.

**Symptom.** Each update escalated if the role was in the state.

**Cause.** The refreshed role repeats the policy in `inline_policy`.

**Fix.** A role's policy that equals the resource's old one is no collision.

**Test.** `TestPolicyDoesNotCollideWithItsCopyInTheRole`.

**Without the role in the state**, the update still escalates with the JSON alone, because nothing binds its account (P10). No sound proof exists: an inline policy has no ARN, and the JSON omits a `dynamic "assume_role"` block.
With OpenTofu 1.11.5 and a mock of AWS, the JSON with and without such a block was equal but for its timestamp, and the two plans were applied to different accounts.
The example plan of d22e779 escalates because its provider has an `access_key`: `--account` describes only the environment's credentials, and an ARN in a state that need not have been refreshed does not identify the key's account.
A constant `allowed_account_ids` binds both, and the saved plan binds the first.

**Cost.** None.

<a id="p10-plan-omits-effects"></a>

### A plan does not show all that its application does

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

<a id="record-refuses-old-deletion-plan"></a>

### `record` refused a deletion plan older than 24 hours

Found by a model that read the clients' fixes. `record` opened the workspace with the gate's check of its age, so the result of a late apply could not be logged.

**Fix.** `record` skips that check. **Test.** `claims.txtar`. **Cost.** None.

<a id="t4-new-access-counts-as-narrowing"></a>

### T4: new access counted as a narrowing

**Found** by a model that tested the fixes of N93 and G9, which caused it.

**Symptom.** A plan replaced a group or role and moved its wide rule or grant to another one. That escalated as a narrowing, and passed on an approval.

**Cause.** The mapping guessed that a local leads to the plan's only new group, and took a reference in the JSON for the whole expression. The JSON omits templates and functions.

**Fix.** `terraform/expressions.go` follows the expression in the saved plan's sources, through selections only: locals, module variables, outputs, constructors and indexes. Anything else proves nothing.
No rule on the JSON can work for a role: it is the same for `role.id` and `"${role.id}-production"`.

**Tests.** `TestRuleNarrowsOnlyInTheReplacementOfItsGroup`, `TestPolicyNarrowsOnlyIfItsRoleIsReplacedUnderTheSameName`.

**Cost.** With the JSON alone or an encrypted plan, only a rule's direct reference to its group is followed (N93).

<a id="t6-narrowing-in-replaced-group-still-refused"></a>

### T6: narrowings in a replaced group were still refused

**Found** by a model that tested the fix of N93. It also saw that the rules of two new `for_each` groups were merged into one range (N94).

**Symptom.** A narrowing was refused if `vpc_id` was sensitive or omitted, or if the rule had a new address.

**Cause.** The mapping compared the redacted `vpc_id`, needed the rule's own old group, and could not follow an index.

**Fix.** It compares the unredacted values, and resolves the group from the saved plan's sources (T4), including `each` and `count.index`.

**No fix exists for the remainder.** Without `vpc_id`, the new group is in the default VPC, and the plan shows that the old one was only if its state has that VPC (`TestRuleNarrowsInAGroupThatTheStateShowsInTheDefaultVPC`). A group that moves from another VPC to the default one has the same plan, so assuming that would let an approval open a port in another VPC.

**Tests.** `TestRuleNarrowsWithASensitiveVPCOrANewAddress`, `TestInstancesOfANewGroupAreJudgedSeparately`. `TestNarrowingInAReplacedGroupOfTheDefaultVPCEscalates` is expected to fail.

**Cost.** None.

<a id="y7-account-with-leading-zero-escalates"></a>

### Y7: an account ID with a leading zero bound nothing

**Found** by a model that tested the fix of T10.

**Symptom.** A grant escalated if its account `012345678901` came from an object variable that also had a boolean member.

**Cause.** One number or boolean in a variable's type made all its numerals count as convertible.

**Fix.** Each member of an object, list, map or set is checked against its own type. A tuple still counts as a whole.

**Test.** `TestVariableBindsNoAccountIfItsConversionCanChangeIt`.

**Cost.** None.

## The connector evaluated expressions itself

<a id="ca4-default-tags-escalate-valid-rule"></a>

### CA4: ordinary default tags made a valid rule escalate

**Found** by a model that tested the connectors.

**Symptom.** "The tags are unknown", if the default tags were empty or the rule repeated them. A regression of Y1.

**Cause.** The mapping took tags that may be sensitive for tags that may be unknown.

**Fix.** The sources prove tags known if they consist of constants, root variables, locals and pure functions.

**Test.** `TestKnownDefaultTagsThatAResourceRepeatsCommit`.

**No fix exists for the remainder.** The JSON of `var.tags` equals that of a `merge` with a freeze and `timestamp()`, so it still escalates, and the reason says why. Committing it would reopen Y1.

**Cost.** None.

<a id="ca5-plain-parameter-escalates-plan"></a>

### CA5: a plain SSM parameter made unrelated changes escalate

**Found** by a model that tested the connectors.

**Symptom.** With a parameter whose value is `production`, each grant or deletion with that word became `terraform.unmapped`.

**Cause.** The provider marks the value of every parameter, and a marked text is hidden everywhere.

**Fix.** The mark of a managed parameter of type `String` or `StringList` hides only that value. A data source is the origin of its value, so its mark still counts.

**Test.** `TestPlainParameterHidesNoOtherResource`.

**Cost.** An unmarked copy of such a value can be logged.

<a id="cb10-unknown-list-hides-public-cidr"></a>

### CB10: one unknown CIDR hid a public one

**Found** by a model that tested the connectors, and reproduced with OpenTofu.

**Symptom.** A rule for port 22 with `cidr_blocks = ["0.0.0.0/0", UNKNOWN]` escalated instead of being refused. Operators saw only `(unknown)`.

**Cause.** The provider plans the whole list as unknown, and drops the sensitivity marks of its elements.

**Fix.** `terraform/evaluator.go` evaluates the sources of a saved plan with unknown values and sensitivity marks. The elements that the list is certain to contain become rules,
also in static and dynamic inline blocks. The resource still escalates, so an error of the evaluator cannot commit a plan.

**Tests.** `terraform/partiallists_test.go`.

**Open.** The JSON alone has only an expression's references, never its literals, so no fix exists there (`TestPublicCIDRInAnUnknownListIsRefusedWithJSONAlone`).
An element also stays unknown if it comes from an override file, or from a function outside `sourceFunctions`. That list cannot be complete, because a saved plan lacks the inputs of `file` and the code of providers' functions.

**Cost.** The known CIDRs of such a list are changes of their own, which need evidence.

<a id="cd2-postponed-document-hides-grant"></a>

### CD2: a postponed policy document hid a permanent grant

**Found** by a model that tested the connectors and clients.

**Symptom.** With one unknown ARN in an `aws_iam_policy_document`, operators approved `iam:*` on `*` and saw only `(unknown)`.

**Cause.** The policy was unknown, and the mapping ignored the inputs of the postponed read.

**Fix.** It follows the policy's reference to the document, judges the known actions and resources of each statement whose conditions are known, and shows the statements as `policy_statements`.
With a saved plan, it does the same for the argument of `jsonencode`, a template whose unknown parts are inside JSON strings, the unknown inputs of a document, and a role's `inline_policy`.
The resource still escalates, so an error of the evaluator cannot commit a plan.

**Test.** `TestKnownStatementsOfAPostponedDocumentAreJudged`, `TestKnownStatementsOfAnUnknownJSONEncodeAreJudged`, `terraform/partialpolicies_test.go`.

**Open.** The JSON alone has no part of a partly unknown `jsonencode` (`TestKnownStatementOfAnUnknownPolicyIsRefusedWithJSONAlone`).
A saved plan lacks the file of `templatefile` too. A statement that an unknown input may override is skipped, because a refusal could be wrong.
So is a template with an unknown part outside a string. One that is an operand of another expression is not read; no fix was tried for that.

**Cost.** Those statements need evidence, and a permanent one is refused as in any other policy.

<a id="ce1-postponed-read-refuses-unchanged-policy"></a>

### CE1: an unchanged inline policy was refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** A module's `depends_on` postponed the data sources of a role and its policy document. The existing permanent grant was refused.

**Cause.** The fix of CD2 judged the statements for an unknown principal, which had no earlier grants.

**Fix.** A reference to `data.aws_iam_role` gives that role's name. If the plan does not show the principal of an unknown policy, the resource's old principal decides what was granted before.

**Test.** `TestUnchangedPolicyOfAnUnknownRoleEscalates`.

**Cost.** Operators can approve the move of such a policy to an unknown principal. They see its statements.

<a id="ce4-lookup-hides-public-cidr"></a>

### CE4: `lookup` hid a public CIDR

**Found** by a model that tested the connectors' fixes.

**Symptom.** Operators approved port 22 from `0.0.0.0/0`, and saw only `(unknown)`.

**Cause.** The library's `lookup` needs three arguments and a wholly known map.

**Fix.** `terraform/functions.go` selects the element itself.

**Test.** `TestKnownCIDRsPassThroughLookup`.

**Cost.** None.

<a id="ce5-common-expressions-hide-admin-grant"></a>

### CE5: common expressions hid a permanent grant

**Found** by a model that tested the connectors' fixes.

**Symptom.** Operators approved an unseen `iam:*` that passed through `one`, `join`, `lookup` or a source document with a `Sid`.

**Cause.** The functions lost the origin of an unknown value, and each statement with a `Sid` counted as overridden.

**Fix.** `one` and `join` keep a single element. A statement is dropped only if a later input has its `Sid`, or is unknown.

**Test.** `TestKnownStatementsPassThroughFunctions`, `TestStatementWithASidIsJudgedUnlessALaterOneMayOverrideIt`.

**Cost.** None.

<a id="ce6-output-sibling-escalates-grant"></a>

### CE6: a name beside an encoded password made a grant escalate

**Found** by a model that tested the connectors' fixes.

**Symptom.** With the sensitive output `{database = "orders", password = base64encode(var.password)}`, a grant on `orders-exports` escalated.

**Cause.** The fix of CA3 did not recognize the transformed password as the reason for the mark, so it hid all members.

**Fix.** A reference to a sensitive root variable or attribute explains the mark, as does a sensitive text in base64. After such a reference, members that are part of a sensitive text stay hidden.

**Test.** `TestOutputWithATransformedPasswordLeavesItsSiblingsToTheJudges`.

**Cost.** The open part of CA3 also applies to these outputs. Another transformation through a local or module still hides all members.

<a id="ce7-shared-base-document-escalates"></a>

### CE7: a shared base document escalated

**Found** by a model that tested the connectors' fixes.

**Symptom.** A policy without sensitive input was hidden, because another document merged it with a sensitive one.

**Cause.** The fix of CD4 marked every statement of the merged result.

**Fix.** It omits the statements of the other inputs.

**Test.** `TestPolicyThatIsMergedWithASensitiveDocumentElsewhereIsShown`.

**Cost.** None.

<a id="cg5-empty-override-hides-admin-grant"></a>

### CG5: an empty override document hid each statement with a Sid

**Found** by a model that tested the connectors' fixes.

**Symptom.** A permanent `iam:*` in a postponed document was neither judged nor shown.

**Cause.** A policy without statements counted as unreadable, and thus as able to override any Sid.

**Fix.** It overrides nothing.

**Test.** `TestEmptyOverrideDocumentKeepsStatements`. One case of `TestKnownStatementsOfAPostponedDocumentAreJudged` required this bug with the override `{}`; it now has an unreadable one.

**Cost.** None.

<a id="ch1-id-comparison-shows-wrong-grant"></a>

### CH1: a comparison with an unknown ID selected the wrong statement

**Found** by a model that tested the connectors' fixes.

**Symptom.** With `aws_iam_role.this.id == var.admin_role ? "iam:*" : "s3:GetObject"`, operators saw `s3:GetObject`, and the apply granted `iam:*`.

**Cause.** The evaluator traces an unknown string with an artificial prefix, from which cty concluded that it differs from each known string. That held for security groups, policy documents, `jsonencode` and, since the fix of CG3, principals.

**Fix.** `==`, `!=` and `contains` remove the prefix from their operands, also inside collections. Only a comparison with the empty string or null stays known.

**Test.** `TestComparisonWithAnUnknownIDSelectsNoPolicy`. `TestTracingChangesNoFunctionResult` calls each function with and without the prefix.

**Cost.** A value that depends on such a comparison is unknown, so its resource escalates.

<a id="ch2-unchanged-policy-with-computed-role-refused"></a>

### CH2: an unchanged policy with a computed role was refused (partly fixed)

**Found** by a model that tested the connectors' fixes.

**Symptom.** A policy with a postponed document and the role `terraform_data.settings.output.role` was judged as new access.

**Cause.** The fix of CG3 assumed that only a postponed read or a replacement hides the name of an existing principal.

**Fix.** That part is undone for a plan that creates no principal of the type: the resource escalates. If the plan creates one, the bug remains, because an untraceable role can be either.

**Test.** `TestUnchangedPolicyWithAComputedRoleEscalates`. `TestUnchangedPolicyWithAComputedRoleEscalatesDespiteANewRole` is expected to fail.

**Cost.** CG3 also remains for a policy that moves to an unknown, existing principal: it escalates instead of being refused.

<a id="cj3-ssm-data-source-escalates-valid-rule"></a>

### CJ3: a CIDR from a plain SSM data source made a valid rule escalate

**Found** by a model that tested the connectors. It is CA5 for data sources, and a regression since d22e779.

**Symptom.** A rule whose CIDR was a parameter's `insecure_value` escalated as sensitive.

**Cause.** The provider always marks the sibling `value`, and a marked text is hidden everywhere.

**Fix.** That mark hides nothing else if the parameter is unencrypted and the plan's `relevant_attributes` has its `insecure_value`.

**Test.** `TestInsecureValueOfAPlainParameterIsNotSensitive`.

**Cost.** Such a value can be logged.

<a id="cl2-sibling-of-resource-escalates-valid-rule"></a>

### CL2: a constant beside a resource in an object made a valid rule escalate

**Found** by a model that tested the fixes of the connectors. It is a regression from the last fix of [CB7](#cb7-copied-tags-all-leaks-default-tag).

**Symptom.** With default tags from a module, a rule escalated as sensitive if its CIDR was `each.value.cidr`, and `each.value` also held a security group.

**Cause.** Each argument that derived from a resource without naming one of its attributes counted as a read of the default tags. That included the other members of an enclosing object.

**Fix.** That rule is removed. A narrower one would still take `each.value[var.name]` for a read of the resource.

**Test.** `TestSensitiveDefaultTagInAWholeResourceIsHidden`.

**Cost.** A sensitive default tag that is read under a computed attribute name enters the log again, which is far rarer than a resource in an object. It is listed under CB7.

<a id="cl3-heredoc-sibling-hides-admin-grant"></a>

### CL3: a heredoc in the other branch of a known condition hid `iam:*`

**Found** by a model that tested the fixes of the connectors. It is a regression from the last fix of [CD2](#cd2-postponed-document-hides-grant).

**Symptom.** Operators could approve an unseen `iam:*` in a partly unknown `jsonencode`, if a conditional or `tomap` also had a partly unknown heredoc. A second `jsonencode` already had that effect.

**Cause.** An unknown policy carries its statements in a mark. Those expressions merge the marks of their operands, and `findEncodedValue` required exactly one.

**Fix.** The policy's unknown ID and its mark share a serial number, which selects the mark.

**Test.** `TestOnlyTheSelectedUnknownPolicyIsJudged`.

**Cost.** As in CD2, the selected policy's known statements need evidence, and a permanent one is refused.

<a id="cl4-json-inline-policy-hides-admin-grant"></a>

### CL4: a role's partly unknown `inline_policy` hid `iam:*` in a `.tf.json` file

**Found** by a model that tested the fixes of the connectors. It is a remainder of [CD2](#cd2-postponed-document-hides-grant).

**Symptom.** The plan escalated, the review lacked the statement, and the gate passed after the approval.

**Cause.** Only blocks in native syntax were evaluated. In JSON syntax, a block parses as an argument.

**Fix.** `evaluateBlockPolicies` also evaluates the `policy` of each object in that argument.

**Test.** `TestKnownStatementsOfAnInlinePolicyInJSONSyntaxAreJudged`.

**Open.** A `dynamic` block in JSON syntax is not read (`TestKnownStatementOfADynamicInlinePolicyInJSONSyntaxIsRefused`). No fix was tried.

**Cost.** That of CD2.

<a id="cl5-indexed-ssm-parameter-escalates-valid-rule"></a>

### CL5: a plain SSM data source under a computed index makes a valid rule escalate

**Found** by a model that tested the fixes of the connectors. It is a remainder of CJ3, and a regression since d22e779.

**Symptom.** A rule whose CIDR is `data.aws_ssm_parameter.a[each.key].insecure_value` escalates as sensitive. With a constant index, it commits.

**Cause.** The provider always marks the sibling `value`. `omitPlainParameter` ignores that mark only if `relevant_attributes` has the instance's `insecure_value`, and a reference there ends at a computed index.

**Open.** No fix was tried. A read of `value` gives the same reference, so accepting it could log a value that the configuration treats as sensitive.

**Test.** `TestInsecureValueUnderAComputedIndexIsNotSensitive` is expected to fail.

**Cost.** None.

<a id="fc1-json-comparison-hides-admin-grant"></a>

### FC1: a comparison in a `.tf.json` file hid a grant

Found by a model that tested the fix of CH1, which caused it.

**Symptom.** A condition on a known variable selected a postponed policy document with `iam:*`. Operators could approve it unseen.

**Cause.** An expression in JSON syntax with any comparison was evaluated without tracing.

**Fix.** Such an expression is parsed into native syntax, so that only the comparison's operands lose their tracing.

**Test.** `TestComparisonWithAnUnknownIDSelectsNoPolicy` expects the same result for both syntaxes.

**Cost.** None.

<a id="fd2-json-function-hides-admin-grant"></a>

### FD2: a function call in a `.tf.json` file hid a grant or a CIDR

**Found** by a model that tested the fix of FC1. d22e779 has it too.

**Symptom.** Operators could approve an unseen `iam:*` in a partly unknown `jsonencode`, or `0.0.0.0/0` in a `concat`.

**Cause.** The evaluator found calls only in native syntax, so each one in JSON syntax made its expression unknown.

**Fix.** It converts every such expression to native syntax, and not only those with a comparison.

**Test.** `TestFunctionsAreEvaluatedInJSONSyntax`.

**Cost.** The recovered statements and CIDRs need evidence, as in a `.tf` file.

<a id="fe5-listed-functions-hide-admin-grant"></a>

### FE5: a string function or an override file hides `iam:*`

Found by a model that tested the fixes of the connectors. It is an open remainder of [CD2](#cd2-postponed-document-hides-grant).
A partly unknown `jsonencode` passed through `compact` or `trimspace`, or an override file set its resource's name. The plan escalated, the review lacked `iam:*`, and the gate passed after the approval.

**Cause.** The results of those functions, and of `chomp` and `format`, lack the unknown ID that selects the policy's statements. `findArguments` returns nothing for a block that is declared twice.

**Fix.** None was tried.

**Test.** `TestKnownStatementBehindAStringFunctionOrAnOverrideFileIsRefused` is expected to fail.

**Cost.** None.

<a id="fe6-formatted-sibling-escalates-valid-rule"></a>

### FE6: a formatted constant beside a resource makes a valid rule escalate

Found by a model that tested the fix of [CL2](#cl2-sibling-of-resource-escalates-valid-rule), of which it is an open remainder.
With default tags from a module, `cidr_ipv4 = format("%s/24", each.value.network)` counts as sensitive if `each.value` also holds a security group. A string template commits, as does an object with only the group's ID.

**Cause.** For the arguments of functions that can read a whole resource, `searchReference` counts each member of such an object as a resource, unless it is named like an attribute.

**Fix.** None was tried.

**Test.** `TestFormattedSiblingOfAResourceIsNotSensitive` is expected to fail.

**Cost.** None.

<a id="n97-allowed-account-variable"></a>

### `allowed_account_ids = [var.x]` bound no account

Found by a model that tested the connectors.

**Symptom.** The change escalated, with the advice to set that argument.

**Cause.** The expression was read as the variable's value, which is no list.

**Fix.** The expression is evaluated from the saved plan's source.

**Test.** `TestSourcesOfASavedPlanBindTheAccount`.

**Cost.** It needs an unencrypted saved plan.

<a id="t10-unconverted-index-binds-wrong-account"></a>

### T10: an unconverted index bound the wrong account

**Found** by a model that tested the fix of N35, which caused it.

**Symptom.** With `role_arn = var.roles[var.stage]` and `-var stage=01` for a number, the gate passed a grant for the account of key `01`, and OpenTofu used key `1`.

**Cause.** A plan has each variable before the conversion to its type.

**Fix.** In a variable whose type contains `number` or `bool`, a string that the conversion can change has no value, in an index and elsewhere. An index also takes no number from a variable, because decoding rounds it.

**Test.** `TestVariableBindsNoAccountIfItsConversionCanChangeIt`.

**Cost.** Such plans escalate, unless `allowed_account_ids` binds the account.

## The connector tracked sensitive values itself

<a id="ca3-sensitive-output-enters-log"></a>

### CA3: the value of a sensitive output entered the log

**Found** by a model that tested the connectors.

**Symptom.** A resource's `path` was logged although an output marked the same text as sensitive.

**Cause.** The mapping collected the marks of resources and variables only.

**Fix.** A scalar output, and each member of a collection, counts like any sensitive value. Members that repeat a whole resource do not, because that has marks of its own.

**Tests.** `TestValueOfASensitiveOutputIsHidden`, `TestMembersOfASensitiveOutputStayOutOfAllChanges`.

**Open.** Terraform requires the mark on a whole output if one member is sensitive. If a member is sensitive elsewhere, or unknown, descriptions withhold its siblings, but those still appear in a rule, grant or deletion, or inside a longer text.
The plan is the same whether or not the author also meant them. 
**Failed attempt.** Hiding every member took ordinary changes from the judges, as in CA5: a rule whose CIDR is output beside a password escalated (`TestOutputWithANewPasswordLeavesItsSiblingsToTheJudges`).

**Cost.** A rule, grant or deletion that contains such a value escalates.

<a id="cb7-copied-tags-all-leaks-default-tag"></a>

### CB7: a copy of `tags_all` put a sensitive default tag into the log

Found by a model that tested the connectors. It was a remainder of T5 and Y5.

**How it showed.** With `tags = aws_vpc.main.tags_all`, a default tag from a sensitive variable appeared in another resource's change.

**Cause.** The provider drops the mark in `tags_all` too, but the connector followed only `aws_default_tags`.

**Fix.** Each selection of `tags_all`, `effective_labels` or `terraform_labels` counts as a reference to the default tags, as does such a name in a string, for `lookup`.
So does a whole resource that reaches `jsonencode`, `templatefile` or a like function, also through locals and modules (`terraform/wholeresources.go`).
Without the sources, a text that contains `tags_all` is withheld.

**Tests.** `TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden`, `TestSensitiveDefaultTagInAWholeResourceIsHidden`.

**Open.** The remainder of Y5, and a computed attribute name or a `for` over one resource's attributes (`TestSensitiveDefaultTagUnderAComputedNameIsHidden`).

**Failed attempt.** Hiding each argument that derives from a resource without naming an attribute escalated valid rules ([CL2](#cl2-sibling-of-resource-escalates-valid-rule)), and was undone.
The search cannot tell a resource from an object or map that contains one.

**Cost.** Unless the default tags are proved loggable, values that derive from `tags_all` or from an encoded resource are hidden, and a rule, grant or deletion with one escalates.

<a id="cb8-output-with-id-and-arn-leaks-member"></a>

### CB8: a sensitive output with the members `id` and `arn` hid nothing

Found by a model that tested the connectors. It was a remainder of CA3.

**How it showed.** Another member of such an output appeared in the change of an unmapped resource.

**Cause.** `addOutputMembers` took each object with both members for a whole resource, which has marks of its own.

**Fix.** It skips only the members that equal the attributes of the resource with that ARN.

**Tests.** `TestSensitiveOutputHidesOnlyMembersThatItsResourceLacks`. One case of `TestValueOfASensitiveOutputIsHidden` expected the leak, and is now stricter.

**Cost.** The other members of such an output are hidden, as in CA3.

<a id="cd4-merged-document-leaks-sensitive-policy"></a>

### CD4: a sensitive policy entered the log through `source_policy_documents`

**Found** by a model that tested the connectors and clients.

**Symptom.** The grant committed, with its bucket and source address.

**Cause.** The data source reformats the policy and drops its mark.

**Fix.** Each policy that has a statement of such a result counts as sensitive, whatever its formatting.

**Test.** `TestPolicyThatMergesASensitiveDocumentIsHidden`.

**Cost.** Such a policy escalates, with all its statements hidden.

<a id="cd11-sensitive-account-and-tag-keys-enter-log"></a>

### CD11: a sensitive account and the keys of sensitive tags entered the log

**Found** by a model that tested the connectors and clients.

**Symptom.** They appeared in `target.accounts` and `tags_all`.

**Cause.** The account was never compared with the sensitive texts, and the members of a masked `tags` counted as loggable default tags.

**Fix.** Both are withheld. The digest still covers the plan and `--account`.

**Test.** `TestSensitiveAccountAndTagKeysAreHidden`.

**Cost.** Approvers do not see such an account.

<a id="ce10-old-merged-policy-enters-log"></a>

### CE10: a merged sensitive policy entered the log at its removal

**Found** by a model that tested the connectors' fixes.

**Symptom.** The plan that removed the policy and its data source logged the old statements.

**Cause.** The old policy has no mark, and the fix of CD4 read only the current documents.

**Fix.** The mapping also reads the documents of the previous state in a saved plan, with the marks of their inputs and statement blocks.

**Test.** `TestOldPolicyThatMergedASensitiveDocumentIsHidden`, `TestSensitiveValueOfAnOldStatementBlockIsHidden`.

**Open.** The JSON lacks that state, as does an encrypted plan, so the old policy looks like any other (`TestOldPolicyThatMergedASensitiveDocumentIsHiddenWithJSONAlone`).

**Failed attempts.** When every old policy counted as sensitive there, a plan that adds a statement escalated (`TestResourcesMapToChanges`).
When only descriptions omitted it, operators had to approve each revocation with `(withheld)` in place of the policy, which also hides the removal of a Deny statement.

**Cost.** None.

<a id="g5-unmarked-plan-secrets"></a>

### A template's variables, a number and a URL's token entered the log

Found by a model that tested the connectors.

**Symptom.** `declog log` printed all three.

**Cause.** Any JSON with `"Statement"` counted as an IAM policy, only strings were collected as sensitive, and a URL under a descriptive name was shown.

**Fix.** A policy may have only IAM's members. Sensitive numbers other than those from -1 to 1 are hidden everywhere. URLs with a user name, query or fragment are withheld. In user-defined maps, the only identifiers shown are ARNs, IP addresses and network IDs.

**Test.** `TestUnmarkedSecretsStayOutOfChanges`.

**Cost.** Operators see fewer values.

<a id="g9-sensitive-attribute-and-long-file-name"></a>

### An attribute named sensitive, or a long evidence file name, blocks a plan

- Found by a model that tested the connectors: `submit` exited with 1 for both.
- Causes: `"sensitive":true,"value":...` in a change's content is also the form of a sensitive output in a state. An unattested item's kind is its file name, which can exceed the 64 bytes of a kind.
- Fix: the description shows the flag as the string `"true"` and withholds the `value` beside it. The kind is truncated, and the name stays whole.
- Rejected: loosening the scan's rule, which would pass the output of `terraform output -json`.
- Tests: `TestAttributeNamedSensitiveHidesItsValueAndPassesTheScan`, `TestKindOfALongFileNameIsTruncated`.
- Cost: the content of a change with such an attribute differs, so a plan that was submitted before the upgrade must be submitted again.

<a id="n36-sensitive-rule-hides-violation"></a>

### A sensitive rule hid port 22 from `0.0.0.0/0`

Found by a model that tested the connectors.

**Symptom.** The group only escalated, operators saw `(sensitive)`, and the gate passed on their approval.

**Cause.** Rules and grants were read after redaction, and Terraform marks a whole set.

**Fix.** They are read unredacted, also for combined exposure and name collisions. A change with a sensitive value becomes a gap, or blocks the plan if the shipped policy would refuse it.

**Test.** `TestSensitiveViolationBlocksThePlanWithoutShowingTheValue`, `TestSensitiveRuleCountsTowardTheExposureOfItsGroup`.

**Cost.** The block leaves no entry, and uses the shipped rules even if the log has a more permissive policy.

<a id="n64-sensitive-values-enter-log"></a>

### Sensitive values entered the log

Found by a model that tested the connectors.

**Symptom.** A data source's value appeared in `tags_all`, and others as a change's CIDR or resource.

**Cause.** Marks of the prior state were not collected, and only the description of a change was filtered.

**Fix.** Both are covered now. Default tags that may derive from such a value are hidden.

**Test.** `TestUnmarkedSecretsStayOutOfChanges`.

**Cost.** A change escalates if it contains a text that is sensitive elsewhere, such as the value of any `aws_ssm_parameter`.

<a id="t5-sensitive-default-tags-enter-log"></a>

### T5: a sensitive value entered the log through default tags

**Found** by a model that tested the fix of N64.

**Symptom.** `declog log` printed a member of a SecureString that a `dynamic "default_tags"` block used.

**Cause.** Tags were hidden only if the JSON showed a sensitive origin. It omits dynamic blocks, locals, calls of `sensitive`, and the configuration that set old tags.

**Fix.** A provider's tag is hidden unless it is a constant of the JSON, or is current while the saved plan's sources build all default tags from constants, locals and loggable root variables.

The key is hidden with the value, because it can derive from a sensitive value too. A hidden protection tag still escalates or blocks the change (Y1).

**Tests.** `TestProviderTagIsShownOnlyIfItsOriginIsLoggable`, `TestProviderTagKeyFromASensitiveValueIsHidden`.

**Cost.** Judges and operators see fewer default tags: with the JSON alone, and in deletions, only constant ones.

<a id="t9-sensitive-port-leaks-through-split"></a>

### T9: a combined rule revealed a sensitive port

**Found** by a model that tested the fixes of N36 and N39, which caused it.

**Symptom.** Beside a rule with the sensitive port 48213, the log got a combined rule that ended at 48212.

**Cause.** Port ranges were split at all rules, but a part counted as sensitive only if a sensitive rule's CIDR overlapped it.

**Fix.** Logged combinations are computed from the loggable rules alone. A second pass includes the sensitive rules, and all that it adds is sensitive.

**Test.** `TestCombinedRuleDoesNotRevealASensitivePort`.

**Cost.** A second pass for groups with a sensitive rule.

<a id="y5-default-tag-leaks-through-copies"></a>

### Y5: a sensitive default tag entered the log through its copies

**Found** by a model that tested the fix of T5.

**Symptom.** `declog log` printed a member of a SecureString from `root_block_device[0].tags_all`, and from `tags = data.aws_default_tags.current.tags`.

**Cause.** Only the top-level `tags_all` was masked, and a resource's own tags were trusted.

**Fix.** Nested blocks are masked too. Unless the default tags are proved loggable, so is a tag or description that repeats a tag of `aws_default_tags`.
With a saved plan, `terraform/tagflow.go` follows that data source through locals, modules and resources, and each attribute that it reaches counts as sensitive.
An instance key and a member may each be a name or an index, as in `module.m.KEY.output`; the first fix took the key for the output.
The JSON alone omits locals, and no plan has the configuration that set an old value. There a description withholds each text that contains, in any case, a tag that the plan reads from that data source or a `tags_all`.

**Tests.** `TestCopiesOfAProviderTagAreHidden`, `TestValuesThatDeriveFromSensitiveDefaultTagsAreHidden`.

**Open.** Without the sources, another transformation, such as `substr`, is still shown, and so is a copy in a rule, a grant or the ARN of a deletion (`TestTransformedProviderTagIsHiddenWithJSONAlone`).
The plan does not say whether the tag was sensitive.

**Failed attempt.** Any text can be a transformed tag. When a plan that reads the default tags withheld them all, operators no longer saw a resource's own name or tags (`TestCopiesOfAProviderTagAreHidden`).
Hiding ARNs would also escalate each deletion whose name has the environment's.

**Cost.** Operators see fewer values.
