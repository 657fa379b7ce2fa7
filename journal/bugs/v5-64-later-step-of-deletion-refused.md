# V5-64: The webhook refused a later step of an approved deletion

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** A binding that was deleted in the foreground stayed in force. A concurrent annotation made an approved deletion fail and used up its approval. A namespace with a network policy never ended.

**Cause.** The webhook took each review for a new change. The removal of a finalizer was judged as a new grant, and the API server's second review of one request as a second deletion. `isolation_kept` protected pods that no longer existed.

**Fix.** `webhooksteps.go` recognizes the later steps, and checks only the restrictions for them: the removal of finalizers from a terminating object, the garbage collector's edit of owners, and the release and deletion of a decided claim's volume.
A repeated review is admitted under the claim of the first, which the fix of L15 keeps open. The attestor reports no isolated direction in a terminating namespace without pods, which needs no new policy.

**Tests.** `TestOnlyTheStepsOfADeletionAreRecognized`, `TestOnlyATerminatingNamespaceWithoutPodsNeedsNoIsolation` and `TestGatewayDecidesEachDeletionOnce`.

**Cost.** The attestor needs `list` on pods. Later steps add no entry.

**Not chosen.** A first version remembered each admitted deletion in its instance, and so missed a repetition at another one.

**A regression of the fix of V5-54,** found by a model that tested it. An observed deletion is admitted before it has an entry, so the release of its volume escalated. While that domain is observed and not suspended, the release now needs only the absence of a restriction. The test is the end of `TestGatewayDecidesEachDeletionOnce`.

**A second model's check.** The departure from the frozen promise W9 is not forced, because each later step could get its own decision. Except for volumes and claims, the removal of a finalizer needs only `deletionTimestamp` and the absence of a restriction, not an approved deletion.
[V5-313](v5-313-deletion-step-without-decision.md) gives each step that decision.
