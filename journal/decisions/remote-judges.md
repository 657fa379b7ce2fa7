# Remote judges and the collection of calibration votes

## Problem

Only simulated judges existed, so a log that is no simulation could not start, and nothing produced a votes file from real
judges. Agents take seconds, fail, and are replaced by their providers without notice.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| RPC shape | One long stream with request IDs; a unary call; one client stream per case | One client stream per case. Cancellation and deadlines are gRPC's own, and 1 MiB chunks stay below the 4 MiB default of gRPC libraries. The others were not built |
| Version check | A handshake; a field in each response | Each response. A provider can replace the model between two calls, and the example agent passes on the name that the API reports |
| Cutover | A switch in the node; routing by the version that the proposal pins | Routing. The node has no "current" agent, so no local state has to change with the governance entry |
| An outage during collection | Record an abstention; retry, then stop | Retry. An abstention on a harmful case lowers `e` for a judge that would have endorsed it |
| Resuming | A state file; the votes file itself | The votes file, with a digest of the case as `item_id`. A test resumes from a file that is cut inside and after each row |

## Measurements

16 validators in 8 lineages on one shared 32-core AMD EPYC VM with a load average of 30 to 90, so timings are noisy.
`declog bench --config C --rate 200`, typical bundles. Each agent is a simulated judge in its own process, behind a Unix socket.

| Judges, alternately, 5 s each | p50 ms | p99 ms | Validator CPU ms per decision |
|---|---|---|---|
| In process | 117, 117, 116 | 137, 141, 132 | 30.0, 29.5, 29.9 |
| Agents | 120, 216, 230 | 159, 324, 363 | 38.6, 30.0, 29.3 |

The first pair suggests 0.5 ms of CPU per call; the noise is as large. Either is small beside a model call, so the RPC was not tuned.

| One run each | p99 ms | Longest commit gap ms | Valid committed |
|---|---|---|---|
| One lineage's agents killed, 5 s | 320 | 69 | 100% |
| One lineage's agents frozen, 10 s | 201 | 47 | 99.8% |
| Upgrade of one lineage, in process, 22 s: 38,400 calibration calls in 4.8 s, then the cutover | 173 | 64 | 99.8% |
| The same with agents: 28,800 calls in 13.4 s | 296 | 82 | 99.9% |

No harmful proposal committed. A short agent in Python with grpcio 1.78, which rejects every case, failed no check of `declog judge check`.

## Failures and wrong guesses

- A timeout alone does not open the circuit breaker for a hung agent: the other validators decide, and the call is canceled first.
  A call that is canceled after the judge timeout therefore counts as a failure.
- That was not enough. With two agents frozen for 15 s, the breaker stayed closed, because each proposal was decided within
  milliseconds. A write timeout on the connection now opens it. Counting early cancellations would have silenced a slow,
  healthy lineage.
- The guess that a frozen agent makes connections accumulate was not confirmed: its validator had 71 descriptors, like its neighbor.
- At first, calibration and live calls shared a breaker. A slow calibration case could have held the only probe for 30 s.
- In one run no agent started. All 4,400 proposals escalated at their deadline, since validators that abstain are responsive and the
  deadline does not pause. Collection wrote no vote, as intended.

## Recount

An entry is decided as soon as the rule holds, so it lacks later votes. Without one of 8 lineages, 63 of 2,855 commits had too few recorded
endorsements, and for each of them the missing votes could have sufficed. Reporting those as "would not have passed" would be wrong,
so `recount` has the third result `undetermined`.

## The validator's reactions in detail

One call judges one case. The validator streams a header with the change, the policy and the manifest, then the items'
contents in chunks of at most 1 MiB. The agent returns its version, a vote with [citations](../../docs/guide/policies.md#citations) and an
optional rationale. The header names no client or proposal, and is the same for a calibration case.

| Event | The validator |
|---|---|
| The proposal is decided | Cancels the call |
| No answer within `judge_timeout_ms` | Abstains (`judge_timeout`). A later verdict replaces that, until the call ends at `decision_deadline_ms` |
| No agent has the version in force, or the agent reports another | Abstains (`judge_version_mismatch`) |
| A citation fails the check | Abstains (`justification_failed`) |
| No connection, a write that is blocked for 5 s, `UNAVAILABLE`, `RESOURCE_EXHAUSTED` or a full queue | [Offers the case again](../../docs/internals/ledger.md#when-a-validator-judges) with backoff, and abstains (`judge_unavailable`) from the second failure until it has a verdict |
| `RESOURCE_EXHAUSTED` | Counts it as a rate limit, which is no outage, and sends no call for 250 ms unless the trailer names a delay |
| Either code with the trailer `grpc-retry-pushback-ms` | Sends no call for that time, at most 5 minutes. A Go agent returns a `judge.TransientError` |
| Any other error | Abstains (`judge_unavailable`) on this case only |
| Five outages or timeouts in a row | Opens the circuit breaker: it abstains at once, and probes with one case at a time, at most once a second. Calibration has its own breaker |

If agents stay down and too little weight remains for the threshold, proposals escalate at their deadline.

## Thousands of open calls

On 64 VMs of 4 cores at 2,000/s, the row `uneven-agents` collapsed at commit e945501: 29% goodput at 310 CPU-ms per decision, where the same judges without the protocol cost 41.
The slowest lineage has about 6,000 open calls per validator. They shared one connection, and Go's HTTP/2 server visits every open stream to find the next frame to write.
Each evidence item was also a message of its own, with a system call on both sides.

A connection now carries about 256 calls, and the items of a case share chunks. The changes were measured only together, in one simultaneous run each of
`declog bench --validators 4 --rate 1000 --duration 15s --timeout 20s --scenario uneven-agents` on 32 cores, which gives each validator as many calls as the peak does.

| | Valid proposals committed | CPU-ms per decision |
|---|---|---|
| Before | 10.8% | 224 |
| After | 99.9% | 12 |

The first profile, at 200 calls per second, did not show the scheduler, because its cost grows with the square of the rate.
