# V5-121: one liar exhausted the memory of either client

A model that tested the API found it. The liar answered submissions with empty attempts: 4 MB for the Go client, and 30 MB of JSON for the JavaScript client.

## Cause

Every response had the limits of a full certificate: over 80 MB and two million fields in Go, and 64 MiB with any number of objects in JavaScript. Nothing bounded their sum over the calls in flight.

## Fix

| Client | Limit |
|---|---|
| Go | 524,288 fields, or one for each 32 bytes, which is the density of a full certificate's attempt IDs |
| Go | The process decodes one response of more than 65,536 fields at a time |
| Go | 16 MiB for a response without evidence or ballots, of the procedures that any number of callers use at once |
| Go | Beyond 256 KiB each, an endpoint's unfinished responses of that kind share 64 MiB. A further one fails, and the call goes to another validator |
| JavaScript | 32 MiB, 100,000 objects and arrays, and a million elements, counted before parsing |

Waiting at the shared limit was rejected, because an unread HTTP/2 stream holds part of its connection's window.

## Tests

`TestResponseMayHaveManyFieldsOnlyInProportionToItsSize`, `TestOnlyAFullCertificateMayExceedTheSizeOfAReceipt`, `TestUnfinishedResponsesOfAnEndpointShareOneLimit` and `TestJavaScriptRefusesAResponseOfTooManyElements`.
The scripts are `api/one-validator-exhausts-memory-of-go-client` and `api/one-validator-crashes-javascript-client`.

## Cost

A receipt that carries the proofs of more than about 700 epochs of 64 validators exceeds the limits, by estimate. A Go client that knows a second epoch asks for receipts without them.
Pages of the log, evidence and ballots keep the large limit, for each call.
