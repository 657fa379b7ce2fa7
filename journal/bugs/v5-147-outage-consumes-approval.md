# V5-147: A short outage of an HTTP upstream server uses up an approval

**Found** by a model that tested the gateway.

**How it showed.** The server refused connections for 3 s. The call got `unavailable` although nothing was sent, and its retry got `refused`.

**Cause.** The gateway closes the claim as aborted, and the ledger counts that as a write, which outdates a single-use approval. A fix needs a result that means "not executed".

**Fix.** `CLAIM_KIND_UNSENT` removes the claim's open writes without dating them, and lets its holder claim the same authorization again. So it keeps an owner's approval, and also the operators' approval of an escalation.

**Tests.** `TestUnsentCallKeepsItsApproval`, `TestResultOfAnExclusiveClaimDecidesOnItsDependents`.

**Cost.** An authorization can have several grants in the log, each but the last followed by that result.
