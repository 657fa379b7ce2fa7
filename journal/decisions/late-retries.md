# Late retries and answers of absence

## A retry after the idempotency window

A client that used the API directly got a second decision, because only the Go client searched the archive first.

| Option | Result |
|---|---|
| Keep every key | 190 billion keys in three years, which each new validator must fetch |
| Require a signed creation time, and refuse old ones | Also binds a lying ingress. But every existing client with evidence older than 30 minutes would be refused, and a rerun that takes a new time is still decided twice |
| Checkers search the archive | Eight searches for each proposal with old evidence, which an unsigned hint cannot waive |
| The ingress searches, from the newest attestation on | Chosen. It needs nothing of the client, and costs nothing with recent evidence |

At first only the last was built. A lying ingress can skip its search, so the [review](../measurements/promise-review.md) added the third option, with a signed hint.

The first version searched only the object stores. The simulator's clients have old evidence, so a test with unreadable stores stopped committing.
The search now falls back to the disk, and a client can state `undecided_at_ms`.

## The read barrier

The barrier waited for any own ballot with a higher sequence. After a restart, a withheld ballot of the earlier run can have one.
Starting each run at a much higher sequence fails if two runs have no ballot ordered, so the barrier compares signatures.

`not_found` meant "not at this validator", unless the caller passed a known log size. It now passes the same barrier as a refusal.
Polls and hedges gain nothing from that and set `allow_stale`. The Go client asks for the other `f` confirmations in parallel, so it waits for two barriers instead of `f+1`.
