# CJ3: a CIDR from a plain SSM data source made a valid rule escalate

**Found** by a model that tested the connectors. It is CA5 for data sources, and a regression since d22e779.

**Symptom.** A rule whose CIDR was a parameter's `insecure_value` escalated as sensitive.

**Cause.** The provider always marks the sibling `value`, and a marked text is hidden everywhere.

**Fix.** That mark hides nothing else if the parameter is unencrypted and the plan's `relevant_attributes` has its `insecure_value`.

**Test.** `TestInsecureValueOfAPlainParameterIsNotSensitive`.

**Cost.** Such a value can be logged.
