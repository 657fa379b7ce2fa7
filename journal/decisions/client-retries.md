# The client's retries

## Problem

One call covered the upload, which takes milliseconds, and judging, which can take minutes. Silence was therefore ambiguous. The client polled other validators for storage,
about 20 times per 100 proposals, and had three nested loops, a congestion window, hedge credits and refusal streaks. A traced burst of 200 was pushed 252 times.
A new client chose its ingress without regard to distance, and waited for a lookup before its first upload.

## Decision

| Mechanism | Replaces |
|---|---|
| The ingress reports storage in a second interim response | The polls for storage, and the early hedges |
| One timeout for each phase of a request, in the one loop that all calls use | Two more loops and three timers |
| One budget for retries and duplicate uploads. Stored proposals refill it, and the newest waiter goes first | The congestion window and the hedge credits |
| One circuit breaker for each endpoint, which also remembers its last refusal | Suspicion and refusal streaks |
| A race of TCP handshakes, and hints that name only the sender's region | The reference hint and its lookup before the first upload |
| The ingress is chosen, and its connection opened, before the scan. Scans alternate between ingresses and leave one CPU free | Scans of a whole burst before its first upload |

A budget that successes refill is a congestion window without a size: each stored proposal releases 1.5 waiting retries.

LG3 had its cause in the refusal streak, which any admission reset. A refusal now demotes an ingress for 10 s, whatever it admits.

## Options

| Option | Result |
|---|---|
| A server-streaming RPC | Not built. Seven unary interceptors would need streaming twins, and clients are upgraded before validators, so both paths would stay. A validator of release 0.3 simply sends no second interim response |
| One request for a burst's share of an ingress | Not built. The requests already share one connection and its writes, and a batch would hold its first proposal until its last is scanned. The estimated gain was 3% of the CPU time |
| Distances from pings between validators | Not built. The kernel already has the minimum round trip of each peer connection, and a busy process cannot distort it |
| The client measures every endpoint | Not built. A client that is short of CPU time would take all for distant, and probe most exactly then |
| At most two requests for a refused call | Wrong: `f` liars can refuse too. The budget bounds a client's calls together, and a lone call backs off to 3 s |

## Results

`GOMAXPROCS=4 declog bench --validators 16 --rate 600 --duration 15s --seed 11` on an idle machine of 32 cores, alternating 61abaa1e and 2a4ab722. The first run was the machine's first.

| | Before | After |
|---|---|---|
| Duplicate admissions per 9,000 proposals | 282, 161, 134 | 40, 54, 38 |
| From arrival to the ballot: mean, ms | 24.4, 14.7, 14.3 | 12.5, 13.2, 12.8 |
| The same: p99, ms | 152, 76, 64 | 45, 64, 54 |
| CPU-ms per decision | 16.0, 12.8, 12.2 | 12.8, 12.7, 12.0 |

The commit latencies of these runs were not recorded, and the changes were not measured one by one.

In virtual time, a new client whose first endpoint is 80 ms away has a connection in its own region after 11 ms. That was not measured between real regions.

## Cost

- A client whose first TCP handshake takes over 10 ms starts 15 more, once a minute.
- An ingress that falsely reports storage delays a proposal by twice the client's mean latency, and at most 3 s. Before, it was 1.5 times the storage delay.
- A new client's first upload can go to the leader or to a slow validator, because it does not wait for the hint.
