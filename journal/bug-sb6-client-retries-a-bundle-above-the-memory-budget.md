# SB6: clients retried a bundle that no validator had the memory for

Found by a model that reviewed the fix of N84.

**Symptom.** `Submit` uploaded a bundle above an eighth of `memory_bytes` repeatedly, until its timeout. The default `max_bundle_bytes` fits every permitted budget.

**Cause.** The refusal is `unavailable`, because another validator may have a larger budget.

**Fix.** The error has the header `Declog-Bundle-Limit`. The client does not ask that validator again, and returns `ErrMemoryBudget` once most endpoints, and more than `f`, have sent it.
The JavaScript client then throws the code `memory_budget`.

**Tests.** `TestSubmitEndsIfTheBundleExceedsTheMemoryBudgetOfMostValidators` and `verifier-js/check-client.js`.

**Cost.** A minority of validators with larger budgets may no longer be tried.
