# V4-7: A null variable counted as an unknown value

Known since release 0.4.

**Symptom.** `name = var.name` with a null variable ended `gate` with an error, although the provider chooses that name.

**Cause.** Each argument that is not constant counted as able to set an unknown value.

**Fix.** An argument that is one whole variable is followed through the module calls. If it ends at a null root variable or a null default, the value is the provider's. This applies only to unknown values: the same function for sensitive ones would have hidden a marked variable.

**Test.** `TestNullVariableIsNoUnknownValue`, formerly an expected failure. Any other expression that gives null, such as a conditional, still needs `declog apply`.
