# Narrowings were refused

Found by a model that tested the connectors.

**Symptom.** It showed for a replaced group, merged port ranges, policy variables and three condition operators.

**Cause.** The coverage tests knew none of these forms.

**Fix.** Ports are compared per interval, equal variables as symbols, and more operators by implication. A rule follows its reference to a replaced group. Only the sources of a saved plan prove a reference (T4); without them the narrowing is still refused. Escalating all that is undecidable would let an approval override the policy.

**Test.** `TestOnlyAWiderStatementIsANewGrant`, `TestPolicyVariableIsNotCoveredByItsSpelling`, `TestMergedPortsNarrowOnlyIfEachWasOpen`, `TestRuleNarrowsOnlyInTheReplacementOfItsGroup`.

**Cost.** None.
