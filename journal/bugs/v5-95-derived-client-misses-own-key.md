# V5-95: a client from `WithIdentity` got a false `ErrNotFound` for its own key

A model that tested the API found it.

## How it showed

`Submit` returned a decision, and `GetRecentByKey` of the same derived client then returned `ErrNotFound`.

## Cause

The request names only the key. The validator pairs it with the client of the connection, which a derived client shares with another.

## Fix

`GetRecentByKey` and `WaitByKey` of a derived client return `ErrInvalid`, and name `GetByIdempotencyKey`, whose search names the client. A new field of the request was rejected, because an earlier validator would ignore it and give the same false answer.

## Test

`TestDerivedClientGetsNoFalseAnswerByKey`. The script is `api/derived-client-misses-own-decision`.
