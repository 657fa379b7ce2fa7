# The gateway

## Problem

`declog gate && apply` is voluntary, because the caller holds the credentials. A trial integration with MCP and Kubernetes found three more problems.
A retry after an approval made a new escalation, because new evidence changes the default idempotency key. The API server waits at most 30 s, and a decision can take 120 s. One looping agent throttled everyone who shared its client key.

The hard part is the retry. `kubectl` and an agent repeat the bytes of a call and nothing else, possibly at another instance. The same bytes can also be a deliberate repetition.

## Decision

The log is the only shared state. `internal/gateway/authorization.go` has the table of states.

- A call's ID is a digest of its change, which binds the caller and all arguments. Its proposals form a series with the keys `gateway:ID:FIRST_INDEX:NUMBER`. The log admits one proposal for each key, which makes a submission a compare-and-swap.
- A new call makes no lookup. It submits number 0, and only a key conflict leads to an exponential search for the latest number.
- The claim ID is the key, so any instance finds the result by an indexed lookup. Only a newly granted claim passes.
- The result is recorded after the response. Its note has the time of the response, and an equal call that arrived earlier is a retry.
- Validators evict keys after an hour or more. Single-use attestations then make the ledger deny a second claim of a change that has no result, and each instance indexes the escalations of the last seven days.

## Options

These were argued, not built, except where a number is measured.

| Option | Result |
|---|---|
| Search for the call before each submission | My first plan. A negative answer needs `f+1` validators, and a search by key scans all unsealed entries. It also adds a round trip, 80 ms between regions, to a budget of 20 ms |
| Keys with a time period | Every call that is open at the end of a period is lost, unless each new call also looks up the previous period |
| Each instance follows the whole log | A start needs an hour of entries, 20 million at peak load |
| Callers return a token from the `pending` answer | `kubectl` cannot, and a model often does not |
| A random claim ID | Exclusive without a new call in the client, but another instance then needs `Search` by `claim_of`, which scans |
| Record before the response | Adds a whole claim's latency to each call |
| Record an upstream error with `CLAIM_KIND_FAILED` | The claim stays open, so the same change and its dependents wait for one to two hours. Passing again with the same claim ID is not exclusive between instances. Recording `applied` would be false. Hence `CLAIM_KIND_ABORTED` |
| Submit again after every refusal | An agent's fourth retry escalates at the attempt limit, and a slow refusal is never delivered, because each retry is `pending` on a new proposal. The refusal now stands while the attested facts are equal |
| Status 202 for `pending` | `curl --fail` and most libraries treat it as a success. A 503 makes load balancers eject the instance. It is 409 |

## Wrong guesses

- I assumed that idempotency keys suffice. They do not: if a series' first key is evicted a second after a crash in its 500th call, the retry looks new. No scheme with one key for each proposal closes that gap, so the gateway refuses evidence without `single_use`.
- The first version let a retry claim any unexpired authorization. A volume that got a legal hold between an approval and the retry would have been deleted. A retry now collects evidence, and drops the authorization if an obligation newly fails.
  Comparing the facts for equality, as for refusals, would starve a slow call whose source reports a timestamp.
- The MCP SDK fails all running calls with the error of one, so its "session not found" does not show that this call was not executed. The gateway reads the status of each call's own request.
  Its "client is closing" is just as ambiguous, and first made unsent calls `unknown`. The gateway now tracks whether a call has reached the transport.
- `net/http` repeats a GET, or any request with `Idempotency-Key`, when a reused connection fails. The gateway therefore forwards no header of the caller, and refuses to map a GET to a change.

## Cost

A call takes three entries instead of one, and waits for two. While the log, an attestor or the gateway is down, no guarded change is possible.
A crash leaves each call between its claim and its record `unknown` until an operator records a result.
In one run, 24 callers sent 1,516 calls with idempotency keys to two instances, which were killed 10 times in 25 s. No call reached the upstream server twice. 39 ended as `unknown`, of which 17 had been executed.
A claim that is granted after its request has ended is closed as not forwarded, which uses up an approval. So no claim starts in the last eighth of the wait.

## Speed

`BenchmarkGateway` sent 1,000 calls/s for 10 s, from 1,000 OIDC callers with a Zipf distribution. The gateway had 4 of 32 vCPUs (AMD EPYC), beside 8 validators with instant judges.
The added latency is the total minus evidence, submission and claim, so it includes the caller's and the upstream's round trips. Each cell has three alternating runs.

| Version | Adapter | Added p99, ms | Claim p99, ms | CPU-ms per call |
|---|---|---|---|---|
| Three consistency proofs for each call | HTTP | 16.8, 11.7, 15.5 | 155, 124, 127 | 2.85, 2.90, 3.02 |
| | MCP | 27.1, 31.5, 30.6 | 167, 212, 208 | 3.22, 3.57, 3.57 |
| One proof for each checkpoint (be627137) | HTTP | 10.3, 12.5, 12.9 | 91, 91, 96 | 2.15, 2.38, 2.46 |
| | MCP | 20.7, 29.1, 25.7 | 98, 113, 126 | 2.69, 3.02, 3.02 |

HTTP meets the target of 20 ms, and MCP misses it. At these costs four CPUs saturate at about 1,700 HTTP or 1,300 MCP calls/s.
My explanation, which is not verified: each block delivers tens of commits, claims and results at once, so the tail is the time to drain that burst.
The remaining CPU profile is flat. The MCP SDK's JSON decoder makes 62% of the allocated bytes.
A later change lets only one waiting call repeat a slow proof, because a profile under overload showed that all of them did. Its gain is not measured.

### The webhook, and a larger heap

A later measurement [added the webhook](../measurements/gateway-webhook.patch), and tried 64 MiB of unwritten [heap ballast](../measurements/gateway-heap.patch), which allows 256 MiB more garbage between collections.
The method and the machine type are the same, and the runs alternated. Neither change is in the repository.

| Version | Adapter | Added p99, ms | CPU-ms per call | Wait of the vCPUs for the host in each run, s |
|---|---|---|---|---|
| As shipped | HTTP | 14.7, 11.9, 10.8 | 2.32, 2.26, 2.17 | 4.2, 0.6, 4.4 |
| | MCP | 29.0, 18.2, 25.1 | 2.76, 2.68, 2.71 | |
| | Webhook | 8.4, 9.2, 13.9 | 2.35, 2.29, 2.48 | |
| With the ballast | HTTP | 13.2, 8.5, 9.8 | 2.26, 2.08, 2.20 | 0.6, 0.3, 0.3 |
| | MCP | 15.3, 12.9, 13.7 | 2.64, 2.36, 2.53 | |
| | Webhook | 7.3, 7.9, 6.0 | 2.36, 2.32, 2.27 | |

As shipped, MCP missed 20 ms in two of three runs. With the ballast, it met the target in all three.
The host was busier in exactly the two runs that missed, so the gain may be as small as from 18 ms to between 13 and 15 ms. Resident memory was not measured.
The ballast is the next change to make: keep `make([]byte, 64<<20)` alive in `runGateway`, unless `GOGC` or `GOMEMLIMIT` is set.

For the webhook, the benchmark sent reviews that create network policies for 1,000 users, with one static token, without TLS and without an API server.
The measured build added the header `Server-Timing` to the webhook's response, because the benchmark reads each call's steps from it.
