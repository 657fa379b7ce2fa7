# A provider's failure says nothing about a case

## Problem

A stress test showed two failures. After a hang of 20 s nothing committed for about 100 s, because hung calls held every slot, the probe needed a slot, and the circuit breaker admitted one trial call.
And timeouts counted as dissents, so valid changes escalated as `ATTEMPT_LIMIT` for an hour. CJ5, CM3, R10, LF1, LG4, LG5 and N82 have the same two causes: a call was tied to one connection, and the ledger guessed why a judge had failed.

## Decision

| Part | Rule | What it gains by itself |
|---|---|---|
| Probes | Each has its own connection and no slot. An overdue call on a silent connection starts one | A hang is an outage, and `status` exited with 1 five seconds into it |
| Recovery | Calls are repeated only if a later probe is answered while an earlier one is not | The first commit 1.3 s after the recovery, against about 100 s |
| Endpoints | All take cases, by their share of used slots. A case moves only for a cause that is independent of it | A gap of 0.4 s instead of the whole outage |
| `call_id` | The agent continues a call whose connection is lost | A rolling restart repeated none of 490 calls |
| Failure notices | An error or timeout is neither an answer nor a dissent until its validator states that a working judge fails on the case | No escalation and no used attempt after a hang of 160 s |
| Vote clock | It stops while too few judges work | No escalation after more than ten deadlines (ledger test) |

The rows were measured with all parts in place, each in a scenario that depends on that part.

## Options

- **Hedge a slow call at a second endpoint** (reasoned). It would bound every call's latency, but the first answer wins, and a rejection may take longer than an endorsement. That is an uncounted draw.
- **Cancel calls when the endpoint hangs** (reasoned). An agent that handles one request at a time looks hung during each slow case, so it would lose just those. Calls are therefore canceled at the hang only if another endpoint can take them; such endpoints must answer probes while they are busy.
- **A primary and a standby** (reasoned). All calls would wait for the detection, which takes 3 s plus two probe durations.
- **Require every agent to answer the probe.** That would delete the stored baseline, but would stop a working lineage at the upgrade. An agent now fails if it has assessed neither the probe nor its first three cases.
- **LF1 against LG5.** One timeout of a working judge may be a lost request or a way to reject. The call is repeated once, after the ledger has counted that as an attempt. Such a case escalates after two call timeouts, instead of one normally and ten after an outage.

## Measurements

Real processes with mock agents, on 3 CPUs that other tests shared; one run each. Three validators' agents have the fault.

| Scenario | Result |
|---|---|
| 7 validators, two endpoints each, judges of 0.5 to 1.5 s, 10/s. One endpoint hangs, fails, or is rate-limited | Longest gap 0.4 s in each, against 0.3 s. p99 5.9, 1.6 and 1.6 s, against 1.6 s. All 529 committed |
| 7 validators, instant judges, 5/s, hang of 20 s | First commit 1.3 s after the recovery. All 185 committed |
| The same at 1/s, hang of 10 minutes | 1.8 s. All 635 committed |
| 9 validators, 6 changes submitted three times in a hang of 160 s, and once after it | 2.0 s. All committed |
| Rolling restart, judges of 5 to 15 s | 490 calls for 70 proposals. Slowest decision 18.8 s |
| `bench --validators 16 --rate 10 --table provider-hang` | `resume_ms` 181, but the other lineages kept committing. `normal_after_ms` missed its target of 15 s, also in a second run; the cause was not examined |

The floor for the recovery is the probe interval of 2 s, one probe, and one judge call. If a probe takes as long as a case, that exceeds 10 s plus one judge time from about 7 s on.

## Later corrections

| Defect | Options | Choice and cost |
|---|---|---|
| Up to `f` validators repeated a call without a count (V4-38) | Count the first notice, which lets one liar use up attempts. Or repeat only after a finalized block has `f+1` notices | The second. It costs two rounds after a wait of 120 s. Up to `f` lost calls are not repeated, and look like withheld votes |
| An agent that serves one request at a time looked hung, and lost its slow cases to another endpoint (V4-38) | Never move a call in progress, which would leave it for 120 s. Or require proof of concurrency | The second: `resumable`, or an answer that has overtaken an earlier call |
| A restart ended the outage of an agent without any verdict (N82) | Treat every refused probe as a failure while the log reports one, which would never readmit a working agent without a probe. Or store that state | The second. Such an agent returns only with a verdict, so a repaired one that cannot answer the probe needs an operator |
| `status` needed 28 s on an idle log (V4-28) | Probe when `status` asks, which cannot show a hang within the 2 s of one answer. Let a lineage's members take turns, which adds a message and a second timeout. Or probe every 2 s | The last. It costs 43,200 small calls per validator and idle day, and none above about one proposal per second |
| An unresumable call waited for TCP's backoff (CJ5) | | It is repeated if its connection stays silent for a call's duration after a recovery |

Real processes with agents on 3 shared CPUs, one run each. The last three rows have 9 validators in 3 lineages, so that the faulty one has a minimum.

| Scenario | Result |
|---|---|
| Idle log, 7 validators, until `status` fails | Hang 2.3 and 3.5 s; errors 1.4 s; rate limit 4.0 s, of which 1 s was then removed |
| Idle log, 12 validators, the same | A lineage is killed 0.5 s, paused 4.0 s, cut off 4.0 s; no quorum 2.9 s |
| `endpoint-hang`, `endpoint-error`, `endpoint-rate-limit` at 50/s | Longest gaps 180, 290 and 278 ms |
| `provider-hang` at 50/s | First commit 3.3 s after the recovery, normal latency after 8 s, no escalation among 3,000 |
| `provider-long-hang` at 2/s | First commit after 1.0 s, normal latency after 10 s, no escalation among 1,280 |

**The missed recovery time (V4-29) came from the measurement.** At 10/s the baseline has about 60 proposals and rarely a burst, so any later burst exceeds twice its p99.
In a repetition the p99 was normal from 8 s after the recovery until the last seconds. The endpoint rows, whose faults delay almost nothing, lack `normal_after_ms` for the same reason.
At the peak the floor is the backlog: 40,000 proposals need 15 s only if the cluster decides 4,700 per second.
On 64 machines at 2,000/s, commits resumed after 2.3 s and no attempt limit was reached. The cluster then decided roughly 2,700 per second, so 4% of the proposals exceeded the timeout of 40 s, and the row missed its recovery time.

## Cost and what remains

- One small model call a second while a call is overdue and no other is answered.
- A hang of less than about 4 s fails no probe. Its calls wait for `decision_deadline_ms`, and their repetition uses an attempt.
- When the mock's latency rose from 0 to 8 s at once, its endpoints counted as failed for about 2 s.
- A rate limit is no outage, so one that lasts ten deadlines still escalates proposals, and uses their attempts.

**Lines.** Without tests and generated code, about 1,370 are added and 375 removed. The rules of version 3 stay for replay.
