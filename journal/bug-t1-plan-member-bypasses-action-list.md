# T1: a member `terraform.plan` bypassed the list of known actions

**Found** by a model that tried to break the fixes.

**How it showed.** A grant of `sts:AssumeRole` with `"terraform": {"plan": null}` committed. The gate blocked it.

**Cause.** The [access policy](bug-n38-permission-changing-grant.md) trusted a member that the proposer writes.

**Fix.** The exception for plans is gone.

**Test.** `TestAccessEdits`.

**Cost.** In a plan, such a grant now needs only the operators' approval, like any escalation, and no longer the owner's too.
