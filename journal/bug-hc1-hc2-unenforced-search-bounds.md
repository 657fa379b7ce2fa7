# HC1, HC2: a late retry searched from a time that nothing enforced

Found by a model that recorded and checked client histories.

**Symptom.** A retry committed again once its key had left the hot window, because its search began after the date of the first entry.

| Start of the search | How an entry preceded it | Fix |
|---|---|---|
| The time of genesis, in the Go client (HC2) | The host that wrote genesis had a fast clock | It bounds no search |
| A unique creation time (HC1) | The clocks stepped back during the first call. Validators ignored the postdated `undecided_at_ms` | They refuse it. A lying ingress can omit the field, so both clients also sign a later expiry |
| The newest attestation ([HA1](bug-ha1-pending-proposal-commits-twice-after-a-correction.md)) | A correction came between the checks and the admission | Validators require a later expiry |
| The end of the same call's previous search, in the Go client | By the code, a correction could follow that search. No run showed it | Each search has the same start |

The ledger admits an attempt only from `max_proposal_lifetime_ms` before its expiry, which the client signs. An expiry that long after the search's start thus keeps the admission within the search's range,
whatever the clocks do, and without a change to the ledger. A correction after the admission records the key.

**Tests.** `TestTimeOfGenesisDoesNotBoundTheSearch` and the two tests of a backward clock step in `client/retry_test.go`, `TestPostdatedUndecidedTimeIsRefusedUnlessTheProposalIsDecided`,
`TestCheckerDoesNotConfirmAPostdatedUndecidedTime`, `TestAttemptInTransitAtACorrectionIsAdmittedWithinTheSearchRange` and `verifier-js/check-client.js`.

**Cost.** A call during which the clocks step back by over half of the idempotency window fails or waits until they are fixed; in JavaScript, a step of over half of the signature lifetime delays it.
A call that lasts over a quarter of the window repeats its whole search. No format changes.
