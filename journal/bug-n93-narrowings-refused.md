# Narrowings were refused

Found by a model that tested the connectors.

**Symptom.** It showed for a replaced group, merged port ranges, policy variables and three condition operators.

**Cause.** The coverage tests knew none of these forms.

**Fix.** Ports are compared per interval, equal variables as symbols, and more operators by implication. A rule follows its reference to a replaced group. Only the sources of a saved plan prove a reference (T4). With the JSON alone, a rule follows a group's ID if that is its only reference: an ID is random, so no template makes it another group's. A function can discard it on purpose, but can equally make the CIDR unknown, and both escalate. A role's name is often part of another's, so its narrowing still needs the saved plan. Escalating all that is undecidable would let an approval override the policy.

With a saved plan, an evaluation of the sources also follows a group's ID through common functions and known conditions. With the JSON alone, the only reference may pass through the variables and outputs of modules.
That JSON omits locals, so no fix exists for those.

**Test.** `TestOnlyAWiderStatementIsANewGrant`, `TestPolicyVariableIsNotCoveredByItsSpelling`, `TestMergedPortsNarrowOnlyIfEachWasOpen`, `TestRuleNarrowsOnlyInTheReplacementOfItsGroup`, `TestRuleFollowsItsOnlyReferenceWithJSONAlone`, `TestRuleFollowsItsGroupThroughFunctionsAndConditions`, `TestRuleFollowsItsGroupThroughAModuleWithJSONAlone`.

**Cost.** None.
