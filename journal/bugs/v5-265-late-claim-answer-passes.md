# V5-265: a late answer to a claim passed after a withdrawal

A model that tested the clients found it. The link failed after a claim was ordered, an operator withdrew the commit, and 30 s later the JavaScript gate, the example executor and `declog apply` passed it.

## Cause

A retry repeats the nonce and gets the first grant. Only the caller's timeout bounded the age of that answer.

## Fix

Both clients measure the time from sending a claim to the end of their checks. Above 20 s they claim again with a new nonce and the same claim ID. The ledger denies that as already claimed only if nothing else forbids the change, so the holder passes on that denial.
An exclusive claim cannot be repeated, so its late grant is an error, and the gateway records the call as not forwarded.

## Tests

`TestLateGrantPassesOnlyIfALaterAnswerConfirmsIt`, and `check-claims.js` on a real cluster, each with a twin that is not withdrawn.

## Cost

A late claim takes one more entry. A pass can still follow a withdrawal by up to 20 s.

**A wrong check.** The JavaScript check of this fix failed from its first commit: it claimed an example whose approval an earlier step had used. It now uses operators' approvals of separate resources, and so no longer covers a commit's receipt.
