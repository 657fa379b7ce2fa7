# N37: a grant on an incomplete ARN committed

**Found** by a model that tested the connectors.

**How it showed.** A grant on `arn:aws:sqs`, which IAM completes with wildcards, committed and passed the gate.

**Cause.** `least_privilege` looked only for `*` and `?`.

**Fix.** In revision 3 of the access policy, a resource whose first field is `arn` needs all six fields, and the last may not be empty. Statement resources must lie within that resource.

**Test.** `TestIncompleteARNIsAWildcard`.

**Cost.** It needs the new policy revision.
