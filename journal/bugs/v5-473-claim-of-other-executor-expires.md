# V5-473: A call that another executor had applied was forwarded after its authorization ended

**Found by** a model that tested the gateway.

**Symptom.** A pipeline claimed and applied the commit of a gateway's call. Retries were `unknown` until the execute-by time, and the next was forwarded on a new commit.

**Cause.** The ledger reports an expiry in place of a claim, and the gateway then looked only for its own claims.

**Fix.** Whenever an authorization ends, the gateway searches its grants before it submits again. Another executor's grant makes the call `unknown`. The webhook is exempt, because equal requests are new changes there.

**Test.** `TestClaimOfAnotherExecutorOutlastsItsAuthorization`, which fails without the fix. An unclaimed call is still forwarded. A first version of the test suspended the domain instead, and passed without the fix.

**Cost.** One search before each proposal that replaces an authorization. If the other executor has failed, the call needs a new idempotency key.

**Not covered.** The gateway finds a commit only for the idempotency window. An executor can also claim a commit that is still valid after the gateway has replaced it for newer evidence.
