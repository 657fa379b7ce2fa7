# V5-38: Under a policy without `single_use`, old and expired approvals passed

**Found by** a model that followed the manual's walkthrough for a new domain.

**Symptom.** An approval of a year ago passed a limit of 72 hours, twice. Evidence from a standing approval committed after its expiry, and 200 refused rewordings did not stop the next one.

**Cause.** The attestor dated an approval by `approved_at`, and validators checked a standing approval, only if the obligation had `single_use`. The walkthrough's policy lacked it.

**Fix.** The attestor server signs the kind `approval`, and any item with `approved_at` or `standing`, for a single use and with the approval's own time, whatever the policy.
It refuses to sign a standing approval for an obligation without `single_use`. A new policy with an attested approval must have that field. The example has it, and its `match` now admits the gateway's `call_digest` (V5-76).

**Tests.** `TestApprovalRulesDoNotDependOnThePolicy` and `TestNewPolicyNeedsSingleUseForAnAttestedApproval`. Both fail without the fix.

**Cost.** A stored policy without `single_use` needs a new revision and profile before standing approvals work again. Evidence that was collected before the upgrade stays valid for its `max_age_ms`.

**Not chosen.** Checking standing approvals in validators under every policy would make logged votes invalid. Whoever holds an attestor's key can still sign any time with `declog attest`.
