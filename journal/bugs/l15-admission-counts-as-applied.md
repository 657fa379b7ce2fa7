# L15: A Kubernetes admission counted as applied

**Found by** a model that tested the gateway.

**Symptom.** Beside another webhook that took 3 s, both network policies that isolated some pods were deleted. A creation that got 409 was recorded as applied.

**Cause.** The gateway recorded `applied` one second after an admission.

**Fix.** The claim stays open for the API server's request timeout, 60 s by default, and then gets `CLAIM_KIND_ENDED`. That assumes that the API server stores nothing after its timeout.
If the instance dies meanwhile, an equal or dependent request records that result, once the grant is a further minute old. The grant's note states the timeout.
The first version did that only for an equal request, so a kill blocked the dependents for an execution window. They still wait that long, or for an operator, if several dead claims write one key, because the denial then names none.
The API server repeats a review after a conflict, so an equal deletion of one UID is granted again under the open claim, after a new check of the facts. Other operations are not, because a replayed update could undo a later one.

**Tests.** `TestAdmissionKeepsItsClaimOpenForTheRequestTimeout`, `TestAbandonedClaimWithAnEffectTimeoutIsClosed`.

**Cost.** Dependent changes, and equal creations or updates, wait up to 60 s, and so does a shutdown. The wait does not count against the caller's limit, which would otherwise allow 64 admissions per minute.
