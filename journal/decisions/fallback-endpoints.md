# A client can submit to any member

## Problem

A client used only the endpoints of its configuration, and a hint could name no other. With one listed validator that was stopped for 450 of every 500 ms, release 0.5 had a p50 of 3,034 ms instead of 333. Clients with all endpoints had 345 ms.

## Decision

A client that lists some members knows up to six others from genesis, or `2f+1` if that is more. A submission or a claim goes to one of these *fallbacks* only while each listed endpoint has an open circuit, is measured as slow, or already has that request.
The timeouts, the lookup before a second upload and the trials of the circuit breaker are those of any other endpoint, so the client returns to its own once that answers in time.

| Option | Result |
|---|---|
| Treat the list as seeds, and follow every hint | Not built. It is simpler, but a healthy client would leave the endpoints that its operator chose, and may have opened in a firewall |
| Fallbacks for reads too | Not built. `status`, the reading of a backup and the tests of a lying server rely on asking exactly the listed validators. A slow read also holds up no change |
| Fallbacks behind a proxy | Rejected. If no listed endpoint is an `api_address`, those addresses are probably unreachable or outdated. That is also the way to keep a client at one validator |
| **Fallbacks only after trouble, for writes** | Chosen |

With one listed endpoint, that validator's word suffices for an error without a proof, because its operator chose it. A fallback was not chosen, so after its first refusal the call needs `f+1`. Otherwise one liar could end a call that the listed validator would have served a moment later.

## Measurements

16 validators on six cores of a busy machine, at 20 proposals per second from two clients that list one follower. It was stopped for 450 of every 500 ms. The builds alternated, and each cell has the p50 and the p99 in ms.

| Build | Undisturbed | Slow endpoint |
|---|---|---|
| Without fallbacks | 194; 547 | 5,124; the timeout of 10 s |
| With | 164; 578 | 238; 957 |
| Without | 232; 397 | 2,434; 4,954 |
| With | 197; 335 | 212; 825 |
| Without | 127; 262 | 3,103; 5,871 |
| With | 144; 416 | 197; 447 |

The remaining tail is probably the trials of the slow endpoint.

With 8 validators, the old client committed none of 280 proposals within 10 s. The new one committed all, at a p50 of 976 ms. Each lineage has one member there, so the slow validator's own vote is probably needed; we did not check that.

## Cost

Two tests had used one endpoint to select an ingress. They now name it as `localhost`. The JavaScript client has no fallbacks.
