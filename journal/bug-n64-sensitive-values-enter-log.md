# Sensitive values entered the log

Found by a model that tested the connectors.

**Symptom.** A data source's value appeared in `tags_all`, and others as a change's CIDR or resource.

**Cause.** Marks of the prior state were not collected, and only the description of a change was filtered.

**Fix.** Both are covered now. Default tags that may derive from such a value are hidden.

**Test.** `TestUnmarkedSecretsStayOutOfChanges`.

**Cost.** A change escalates if it contains a text that is sensitive elsewhere, such as the value of any `aws_ssm_parameter`.
