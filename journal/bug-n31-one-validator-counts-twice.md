# N31, N57, N50, P5: quorums that were not `f+1` validators

Found by models that tested the clients and the history. P5 was known before.

| Bug | How it showed | Cause |
|---|---|---|
| N31 | After a key rotation, one liar confirmed an unstored proposal and passed a gate after `applied` | Quorums counted endpoints, and a validator had two: its `api_address` and the configured host name |
| N57 | Two servers without a key gave the final `ErrPermission` | A plaintext TLS alert counted as a validator's refusal |
| N50 | `ReadLog` ended without an error before the caller's own entry | A second answer of one endpoint was taken to mean that no other answers |
| P5 | `GetGovernance` believed one answer, and the longest list of suspensions | The same, and no comparison of the lists |

**Fix.** Each request records the key of its TLS connection (`client/responder.go`). Claims and answers are counted by the keys of the latest epoch,
also in `GetLogSize`, `CheckHistory`, `GetRationale` and the JavaScript client. An alert counts only after a completed handshake.
`ReadLog` needs `f+1` sizes, and reads at least to the entries that the client has verified. `GetGovernance` needs `f+1` equal answers, each behind a read barrier.

**Rejected.** Recording the key in `VerifyConnection`: `crypto/tls` calls it before the server has proved possession. Requiring the `f+1` to extend the reader's
checkpoint: lagging validators then failed a read that was complete.

**Tests.** `client/witnesses_test.go`, `verifier-js/check-client.js`.

**Cost.** With fewer than `f+1` reachable validators, `log` prints its entries and then fails at its timeout. Commands that read the configuration
wait for one barrier, and fail on a cluster that orders nothing. `status` uses `GetReportedGovernance`, which has no barrier.
