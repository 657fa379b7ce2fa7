# CG2: evidence that only referred to a stack password was refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** The scan took a `ParameterValue` such as `process.env.DB_PASSWORD` or `CHANGE_ME` for a credential.

**Cause.** The rule from the fix of CF3 had no allowlist for expressions.

**Fix.** Allowlists for environment variables, members, calls, placeholders and the path of a named secret. An entropy limit would miss weak passwords. A bare variable looks like an unquoted password, and remains a finding (Z3).

**Test.** `TestReferenceToAStackPasswordIsNoFinding`.

**Cost.** The rule misses a password in one of those forms, such as `my.password`.
