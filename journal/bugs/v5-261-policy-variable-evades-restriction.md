# V5-261: A policy variable evaded the restriction of grants

**Found by** a model that tested the clients and connectors.

**Symptom.** Under a restriction of `access.grant` on `arn:aws:s3:::payroll*`, an inline policy on `arn:aws:s3:::${aws:PrincipalTag/team}/*` could be approved.

**Cause.** Only a policy without a mapping listed its granted names, with a wildcard for each variable. A mapped one relied on the resource of each grant, which has the literal text.

**Fix.** Every identity policy lists its granted names with one function. That also covers a kept statement, which escalates without a grant of its own.

**Test.** `TestRestrictionCoversAGrantUnderEachNameInEachTypeOfPolicy`.

**Cost.** The escalation of a policy with over 2 KiB of names is covered by every restriction of grants. Each grant lists only its own names, so a large policy that commits is not.
