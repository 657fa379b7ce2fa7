# Client API: hedging and the cost of one call

All figures come from one 32-core machine with other load (load average 80 to 95). Counts are reliable there; times
are only comparable within a table.

## When to send a bundle again

A paused, partitioned or evidence-dropping ingress is silent. So is an honest one whose judges take seconds. The client
must leave the first within a second or two, without multiplying the load in the second case.

| Option | Bundles uploaded for 500 proposals, three runs |
|---|---|
| Send to another validator after each second of silence, at most three at a time | 1,496, 1,496, 1,487 |
| Ask another validator for the proposal's state; send only if a quorum has not stored it (chosen) | 500, 500, 500 |

`declog bench --validators 8 --rate 100 --duration 5s --workload incompressible --scenario slow-judges`, with a counter
in the client. The first attempt to measure this used `network_bytes_per_decision`, which showed no difference (496 KB
against 496 to 499 KB): it counts what validators send, and a validator does not disseminate a bundle that is already stored.

A third option, a streaming `Submit` in which the ingress announces "stored", was not built. The ingress is the party
under suspicion: it could announce and then stay silent, so the client would need the second opinion anyway.

With one of 8 validators paused (200/s for 10 s, one run), 2,000 proposals took 2,025 uploads and none was left
undecided. The 25 equal one second of that validator's share, after which the client avoids it. They made the commit p99
1,129 ms, so the hedge delay bounds the tail in the second after a pause.

Two safeguards follow from reasoning, not measurement. Under overload every validator is slow, so a credit limits hedges
to a fifth of the submissions. And endpoints rotate in random order, because a partition or a rack failure takes out
neighbors in the configuration, which a client would otherwise try one after another.

## Wire settings

`go test ./internal/net/rpc -run NONE -bench . -cpu 1 -benchtime 1500x`: both ends of one call over TLS on loopback, with a
50 KB request and a 5 KB incompressible response, without the handler's work.

| Variant | Microseconds per call, three runs | Allocated |
|---|---|---|
| Connect protocol, binary, no compression (chosen) | 285, 251, 323 | 85 KB |
| The same with Go's default HTTP/2 settings | 278, 208, 263 | 85 KB |
| The same with 16 KiB frames | 318, 239, 242 | 85 KB |
| Connect's default, which compresses responses with gzip | 586, 445, 420 | 90 KB |
| gRPC | 303, 332, 318 | 80 KB |
| JSON | 969, 1,131, 1,018 | 338 KB |

Turning gzip off is the only clear gain. The expectation that frame and window sizes would reduce CPU time was wrong on
loopback: the defaults were no slower. The 4 MiB connection window stays for distant clients, because the default of
1 MiB allows only about 260 typical bundles a second on one connection at an 80 ms round trip (calculated). The Go client
uses the Connect protocol because it declares the body's length, so a validator can refuse a request before reading it.

## Late retries

Validators recognize a key for an hour, and the shipped policies accept evidence for a day. In between, repeating `declog submit` committed the change again.

| Option | Result |
|---|---|
| A window of a day | 173 million keys at peak on every validator, and in every rejoin |
| A creation time inside the proposal | A stateless retry would pick a new time, and so a new ID |
| Refuse evidence older than the window | Safe, but an approval may rightly be days old |
| The executor remembers proposal IDs | Covers neither the gate nor other consumers, and leaves two entries |
| **The client searches the archive first** | Chosen. A proposal cannot be older than its newest attestation, so one with fresh evidence costs nothing |

These were decided by argument. The first version searched only the range in which the policy allowed a commit, and nothing for a change without a domain.
The fault run then found two escalations of one proposal, each of which operators could have approved. The search now covers every outcome, at the price
that a proposal without an attestation or a creation time searches the whole log.

## Failover in detail

| Event | Reaction |
|---|---|
| The first submission | The client asks a random validator for an ingress hint, and a second one after 20 ms, and takes the first answer. An ingress may update only part of that hint |
| A burst | It continues at the next hinted ingress after every 16 to 32 submissions |
| `Submit` is silent for 1.5 times the hinted time to storage, or [unacknowledged](client-latency.md#failover) for a third of it | The client asks another validator, and uploads there only if the proposal is not stored and that validator is faster |
| A repeated `Submit` | It shares the running call, or costs one lookup |
| A failure or overload | The next endpoint is asked after a backoff of up to 1 s. A failed one is avoided for 2 to 32 s |
| Three endpoints refuse within 0.5 s | The client limits its concurrent submissions, and starts the newest first |
| A read is silent for 1 or 2 s | Another validator is asked as well |
| A forged answer | It is discarded |
| A claim without proof, such as "not found" | It is believed once f+1 endpoints make it |

Hints apply to the endpoints that are written as a validator's `api_address`. With other addresses, a client prefers three random ones.
