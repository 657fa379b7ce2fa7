# CF3: the scan missed three forms of credentials, and refused grant types

**Found** as a lead by a model that tested the connectors and clients, and reproduced on a cluster.

**Symptom.** A password in a CloudFormation `ParameterValue`, Azure's `SharedAccessKey` and `SECRET_KEY_BASE` entered the log. The list `"password", "refresh_token"` was refused.

**Cause.** No rule had these names.

**Fix.** The rule `stack-parameter`, two more names and an allowlist. The findings in 6,819 files, mostly of the AWS CLI and its examples, are unchanged.

**Test.** `TestStackParametersAndFrameworkKeysAreFound`, `TestListOfGrantTypesIsNoFinding`.

**Cost.** None.
