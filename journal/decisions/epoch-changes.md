# Admission stays open while an epoch ends

Release 0.6 [replaces](calls-across-epochs.md) the resubmission and the counted attempt that this page describes.

**Problem (P24).** A membership or parameter change closed admission until the pending proposals were decided. The next commit then took another judge time.

**Decision.** The epoch waits for the proposals that were admitted before the change was ordered, as in release 0.3, but admission stays open meanwhile. The later proposals are provisional: none is reported as `STORED`.
The last block drops those that are undecided, and counts one attempt for each. Their clients get a retryable error. Each validator's process keeps their judge calls and panels across the epoch, and their ingress submits them again, oldest first.
So every proposal that release 0.3 decided is decided, and one that it refused is either decided or refused later. A proposal whose retry would escalate is refused at once.

| Option | Why not |
|---|---|
| Carry proposals and votes into the next epoch (reasoned) | Votes, panels and shards belong to one committee. It is the only design without a second upload, and the next step if that upload is too slow at the peak |
| Drop all proposals without `detach` at once (built first; the table below measures it) | A stored proposal whose client had left was never decided (V4-30). It made the change take effect one judge time sooner |
| Drop without counting (reasoned) | A validator that has lost its result would draw again for free |
| Keep admission open and wait | [Tried before](../bugs/outages.md#le3-reopened-admission-escalates-valid-proposals): the later proposals escalated |

**Measurements.** Real processes with mock agents of 4 to 12 s, 30 proposals/s, on 3 shared CPUs. Without a change, the longest gap is 0.3 s. Nothing was measured at 2,000/s.

| Variant | Longest gap | p99 of the proposals pending at the change | p99 of later ones | Repeated calls |
|---|---|---|---|---|
| Before; parameter change, 7 validators, one run | 7.5 s | 11.7 s | 29.7 s | 0 |
| Dropping alone, one run | 1.8 s | 23.0 s | 15.0 s | about 1,570 |
| With resumed calls, three runs | 1.4, 1.9, 2.1 s | 11.9, 12.8, 13.2 s | 12.1, 12.6, 12.8 s | 0 |
| Removal of one of 8 validators, one run | 1.4 s | 11.9 s | 12.3 s | not counted |

One run misses the target of 2 s. The restart of the replicas, up to the first stable term, takes 0.5 to 0.8 s of the gap; the rest is probably the clients' backoff and the new uploads.
Nothing escalated as `epoch_ended` or `attempt_limit`. Up to 4 of 1,400 proposals escalated for the simulated judges' errors, as many as in a run without a change.

**What failed.** The first version canceled the calls, because the last block closes their attempts; only the count of calls showed that.
It also dropped detached proposals, and so lost confirmed work. `TestParameterSeeds` found that.
An independent test found three more defects:

| Defect | Fix |
|---|---|
| On 16 processes, `GetDecision` reported `STORED` for a proposal whose client had timed out, and the next epoch did not know it. Only a lookup with `before_submit` carried the exception, in a field that earlier programs ignore | `STORED` promises a decision, as in release 0.3. A proposal that can be dropped is `ORDERED` with `evidence_stored`, so a program that ignores the field is safe |
| Dropped proposals counted toward the variant limit, so 128 pending ones throttled their client for the cooldown | They count only toward their own changes |
| A change that lowered `max_attempts_per_change` dropped proposals whose retries exceeded the new limit | The lower of both limits decides whether the epoch waits |

## Under the reference load

The first measurements had one client and 30 proposals/s. The row `planned-change` has 1,000 clients, bursts and judges with medians of 0.6 to 5 s.
These are single runs of 8 validators at 100/s, which saturates their 3 shared CPUs. Each row adds one change to the previous one.

| Change | Longest gap | p99 | Finding |
|---|---|---|---|
| None | 2.7 s, 2.4 s | 62 s | A client's retry budget was refilled only by the first storage of a proposal, so hundreds of dropped ones returned at one per second |
| A second storage refills it | 1.7 s | 8.8 s | The replicas took 1.2 s to restart. The leader left before its followers had the proof, and each refused handshake cost 250 ms and then a leader |
| The leader waits for a follower to leave, and peers redial after 20 ms | 3.2 s | 13.7 s | The restart fell to about 0.5 s, but the retry budget serves the newest call first. So the epoch began with proposals that needed a whole judge call |
| Admission starts with its usual window (removed) | 2.0 s, 3.1 s | 11.2 s, over 15 s | No effect, because the start-up counts as an outage anyway |
| The ingress submits its dropped proposals, oldest first | 1.5 s | 9.5 s | The first commit follows four blocks after the first admission |

All changes after the second row together, with 32 validators and panels at 400/s on 32 idle cores, three alternating runs. The retries' panels were not measured alone.

| | Before | After |
|---|---|---|
| Longest gap | 2.4, 0.4, 1.2 s | 0.3, 1.6, 1.1 s |
| p99 beyond the judges' time | 13.8, 7.0, 8.7 s | 1.0, 4.4, 4.3 s |

In the runs with gaps of 0.3 and 0.4 s, the epoch ended only after the load. Otherwise it ended 12 to 16 s after the change was submitted, when the slowest earlier proposal was decided.
The replacement of one of 8 validators at 50/s had a gap of 1.1 s, and nothing escalated.

On 64 machines at 2,000/s, one run had a gap of 1.1 s, and the epoch ended 31 s after the change was submitted. It failed the gate: 3.1% of the proposals were undecided after 40 s.
Nearly all of those were sent 18 to 33 s before the epoch ended, and validators reached their memory budget. There was no run without the change, so its share in that is unknown.
One proposal escalated as interrupted. The probable cause is that the epoch did not wait for up to `f` overdue votes. It now does while admission is open, so liars can delay a change by `judge_timeout_ms`.

The floor is the restart, about 0.5 s, plus five rounds. The backlog then drains at the spare capacity, because every dropped bundle is dispersed again.
Only carrying proposals in the ledger would avoid that. It needs entries whose encoding and acknowledgements belong to another epoch than their votes, in the archive, the audit and both verifiers, and was not built.

**Cost.** A change takes effect one judge time after it is ordered. Each dropped proposal loses one attempt, and its bundle is dispersed again. Meanwhile an ingress keeps up to 64 MiB of them. About 110 lines were added and 35 removed at first, and about 170 more added for the resubmission.
