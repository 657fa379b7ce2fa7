# V5-39: actions that return credentials counted as plain reads

## Found

Found by a model that tested the shipped policies.

## How it showed

A grant that lists a cluster's Secrets committed and passed the gate.

## Cause

`data_actions` allowed `Get*`, `List*`, `Describe*` and similar verbs in every service, and `credential_actions` listed the exceptions by name. Many such actions have no telling name: they return environment variables, user data or pre-shared keys.

## Fix

`data_actions` has reads only for named services, and single actions where a service also holds secrets. `Connect` is limited to `rds-db`. A model chose the list from its knowledge of these services, and did not check it against the providers' references.

## Test

`TestReadThatCanReturnACredentialNeedsOperators`, with 16 such actions and 6 harmless ones, in a statement and in a role.

## Cost

The policy gets a new revision, so a running log needs `--shipped-policies` and new votes. A read of an unlisted service escalates, and a role with one is refused, until operators extend the list. That includes `secretsmanager:GetSecretValue`. The policy grows by 1.1 KB, and so does a receipt that holds it.

## Rejected designs and wrong guesses

- A longer list of exceptions would again be incomplete.
- The first list had `storage.buckets.get*`. The property test against revision 3 showed that it also matches across a later `.` or `:`, so names in that notation are exact.

A stored policy keeps this bug and those of V5-43, V5-44 and V5-132. So `status` reports each shipped policy of an earlier release as a problem, with the step that replaces it (`TestPolicyOfAnEarlierReleaseIsAProblem`).
