# CD6: Terraform source with a comment was refused as a plan

**Found** by a model that tested the connectors and clients.

**Symptom.** `# The database must be reachable` before a resource gave a finding.

**Cause.** The rule `terraform-text` accepted any text before the verb.

**Fix.** It requires a resource address there.

**Test.** `TestCommentInTerraformSourceIsNoPlan`.

**Cost.** None.
