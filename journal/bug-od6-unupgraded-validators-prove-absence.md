# OD6: validators that missed the upgrade gave stale answers (fixed for version 2)

Found by a model that tested the operator's tools.

**Symptom.** With `f+1` validators still on d22e779, `search` sometimes denied a decision, and `governance status` showed a configuration from before a suspension.

**Cause.** Version 2 ignores `require_current` and has no read barrier for a search, and no response showed that.

**Fix.** Each response has the header `Declog-Protocol-Version`. Without it, the Go client asks that validator for an entry that cannot exist, which version 2 denies only after its barrier, and repeats the request.
Refusing such responses would stop the gates, which are upgraded before the validators. The JavaScript client makes none of these requests.

**Not covered.** Version 1 has no read barrier, and answers that lookup like a current validator of version 2. Recognizing it by the procedures that it lacks was not tried.

**Tests.** `client/barrier_test.go`, in which `TestStaleValidatorOfVersion1AnswersNoSearch` is an expected failure.

**Cost.** One response header. At a validator of version 2, these reads take three requests, and need a cluster that orders blocks, as they do in version 3.
