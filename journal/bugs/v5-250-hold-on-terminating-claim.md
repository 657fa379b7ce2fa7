# V5-250: A hold on a terminating claim ended with that claim

**Found by** the model that fixed [V5-54](v5-54-half-bound-claim-and-missing-etags.md), by reading.

**Symptom.** A claim got a hold while a finalizer delayed its decided deletion. The finalizer's removal passed, so the release of its volume could see no hold.

**Cause.** The webhook did not get that update, which is the last request at which the claim's labels exist.

**Fix.** A fifth webhook sends the removal of a claim's last finalizer. It is still a later step without a second approval, but a hold on the claim, its volume or its namespace refuses it.

**Test.** `testHoldOnATerminatingClaim` in `TestGatewayDecidesEachDeletionOnce`, which fails without the fix.

**Cost.** A claim's deletion cannot finish while the gateway or the attestor is down.
