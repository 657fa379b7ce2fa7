# V5-314: A large claim never passed, and used up its authorizations

**Found by** a model that tested the connectors.

**Symptom.** The JavaScript gate repeated a granted claim of 800 changes until its timeout.

**Cause.** The fix of [V5-265](v5-265-late-claim-answer-passes.md) counted work for each receipt toward the 20 s of an answer: a connection for its consistency proof, and a second verification. The Go client also repeated each proof and renewal after the answer.

**Fix.** Both clients verify and confirm a receipt before the claim, and again only if the answer reveals a later epoch. The JavaScript client starts the 20 s at its first request of the claim, and proves each checkpoint once.

**Tests.** `check-claims.js` and `TestCheckAfterAClaimSendsRequestsOnlyInALaterEpoch`.

**Cost.** None.
