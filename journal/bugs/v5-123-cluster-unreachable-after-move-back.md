# V5-123: no client reached a cluster that had moved back to earlier addresses

A model that tested operations found it. After a move from site A to B was recorded in the membership, the cluster moved back. Clients listed A, but asked only B.

## Cause

After a membership change, the client drops each configured endpoint that was a validator's address in any epoch, as retired.

## Fix

After a failed request, the client probes the dropped addresses, at most every 5 s. One that has the key of a current validator and this log's ID replaces that validator's address. The recorded address is then probed in turn.
`status` asks again if its failures have changed the endpoints.

The review proposed to keep all configured endpoints, ranked last. Every removal of a validator would then leave a dead endpoint in `status`, and in the tools that ask each endpoint.

## Test

`TestClientFindsAValidatorThatHasMovedBackToItsFormerAddress`, with a retired key at that address as the twin. The script is `operations/cluster-unreachable-after-move-back`.

## Cost

While a validator is down and a configured address is retired, `status` can take 2 s longer.
