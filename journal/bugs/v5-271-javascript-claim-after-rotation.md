# V5-271: after a key rotation, the JavaScript gate used up an authorization without passing

A model that tested the clients found it. The log granted the claim, and `claimChanges` then threw `retired_epoch`. A new receipt gave `already_claimed`.

**Cause.** The claim's answer revealed the new epoch, under which the caller's receipt had retired signers. The Go client fetches the entry again at that point, and the JavaScript client did not.

**Fix.** Before and after the claim, it fetches such a receipt again from the current committee, and requires the same entry.

**Test.** `check-claims.js` rotates a key between two commits and their claims, so one is renewed after its claim and one before.
