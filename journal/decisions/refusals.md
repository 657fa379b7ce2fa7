# Refusals by a validator that is behind

A validator checks keys, roles and attestors against the last configuration that it has executed. With one of four validators cut off
and a registration accepted by the others, that validator answered the new client with a TLS alert, `permission_denied` or
`invalid_argument`, all of them final. The Go client believes f+1 such answers. `api.TestStaleValidatorGivesNoFinalRefusal` reproduces it.

| Option | Result |
|---|---|
| Answer `unavailable` once no block was finalized for some seconds | Wrong during those seconds, and whenever the validator only lags |
| The client asks every validator | Does nothing for other clients |
| Wait until ledger time reaches the request's arrival | Depends on clocks, and ledger time normally trails by up to a second |
| Wait for the next periodic ballot | Exact, but adds up to 0.75 s |
| **Send a ballot at once, and wait until it is executed** | Chosen. Exact, and concurrent refusals share one ballot |

The others were rejected by argument. The cost falls on refusals only. On an idle log of four validators, a refused handshake took 376 to 413 ms in four
tries, and the Go client returned `ErrPermission` after 596 to 808 ms. That time grows with f, because the client asks in turn.
With 64 validators the CLI reports an unregistered key after 2.3 to 2.5 s, against a median of 0.16 s before.

Admission checked access before it read the body. A reader that delayed the body of `GetEvidence` until after its revocation got evidence that was logged later. Every handler now starts with a second check.
