# L1: clients without a pin accepted a second history

A known limit of release 0.4, reproduced by a model that tested the API.

**Symptom.** After all validators were restored from an earlier copy, one JavaScript `Client` returned two different entries for one index. Go's `client.New` had no pin either, and `Submit` skipped the pin of `client.Open` by default.

**Cause.** The pin was tied to the epoch store's directory, and the comparison of submissions was an option that saved a round trip.

**Fix.** Every Go client has a pin, in memory unless it has an epoch store, and `Config.PinSubmissions` is gone. The JavaScript client has a pin in memory, with its own verifier of consistency proofs. As in Go, a failed proof is one validator's claim, `not_found` needs the validator's statement that it has the pin, and a claim is sent only to a validator whose log has the receipts that it names.

Three tests with mock validators failed, because their mocks did not answer requests for proofs, or denied a size without catching up first. The mocks now answer them. The test of forged pages runs without the pin, which would otherwise hide a missing check.

**Tests.** `TestClientWithoutFilesRefusesASecondHistory`, and the last two sections of `check-client.js`, of which one verifies real proofs for concurrent submissions.

**Cost.** One more round trip for each new checkpoint, which the answers of one block share in Go, and for `client.Open` one synced write. The JavaScript client opens a connection for it. The earlier measurement in [pins.md](../decisions/pins.md) found no difference in the sum of `Submit` and `ClaimChanges`; it was not repeated.
