# SB6: clients retried a bundle that no validator had the memory for

Found by a model that reviewed the fix of N84.

**Symptom.** `Submit` uploaded a bundle above an eighth of `memory_bytes` repeatedly, until its timeout. The default `max_bundle_bytes` fits every permitted budget.

**Cause.** The refusal is `unavailable`, because another validator may have a larger budget.

**Fix.** The error has the header `Declog-Bundle-Limit`. The client does not ask that validator again, and returns `ErrMemoryBudget` once most endpoints, and more than `f`, have sent it.
The JavaScript client then throws the code `memory_budget`. On real processes it first saw only `ECONNRESET`, because a validator refuses before it reads the body,
so it now sends `Expect: 100-continue` from 256 KiB on. With a bundle of 70 MiB and budgets of 512 MiB, Go ends after 4 s and JavaScript after 2 s; both reached their timeout of 40 s before.

**Tests.** `TestSubmitEndsIfTheBundleExceedsTheMemoryBudgetOfMostValidators` and `verifier-js/check-client.js`.

**Cost.** A minority of validators with larger budgets may no longer be tried. A large JavaScript request takes one more round trip.
