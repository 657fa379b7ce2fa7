# CD4: a sensitive policy entered the log through `source_policy_documents`

**Found** by a model that tested the connectors and clients.

**Symptom.** The grant committed, with its bucket and source address.

**Cause.** The data source reformats the policy and drops its mark.

**Fix.** Each policy that has a statement of such a result counts as sensitive, whatever its formatting.

**Test.** `TestPolicyThatMergesASensitiveDocumentIsHidden`.

**Cost.** Such a policy escalates, with all its statements hidden.
