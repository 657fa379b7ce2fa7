# V5-120: a reviewer's requests took three times the memory budget

A model that tested the API found it, with 160 parallel unsigned actions of 256 KB that consist of empty submessages.

## Cause

Admission charged a request for its body. Two bytes can decode to a struct of about 200, and a refused action then waits for a read barrier. Any other request could grow from 16 KB to 1.6 MB in the same way.

## Fix

- Before it reads an action, admission reserves the worst decoded size: 128 times the body, up to the field limit.
- After decoding, every request is charged 256 bytes for each submessage or list element beyond 256, in place of that reservation.

Reserving the worst size for submissions too was rejected on paper: a client's limit of 32 MiB would then admit 16 uploads of 50 KB at a time.

A model that tested the fix found a regression: an action over gRPC declares no length, and reserved the client's whole limit, so any other request of that client blocked it. A largest action did so too.
Such a body now reserves as it arrives, and no reservation exceeds 5/8 of the limit (`TestActionOfAnySizeAndProtocolIsReadBesideAnotherRequestOfItsClient`).

## Tests

`TestActionIsChargedForItsDecodedSizeBeforeItIsRead` and `TestWaitingRequestIsChargedForItsDecodedSize`, each with a twin of few fields. The script is `api/reviewer-exhausts-memory-of-validator`.

## Cost

One client's actions of 256 KB upload one at a time, and the others get a retryable error. Each request's decoded tree is walked once.
