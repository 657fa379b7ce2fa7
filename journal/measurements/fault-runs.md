# Fault runs and an independent checker

## Problem

The simulator and the unit tests check the product with the product's own code, on simulated disks and networks. An error in
`policy` or `verify` would be repeated in the check, and nothing showed the promises on separate machines at peak load.
The checker was written by a model that wrote none of the product, from the docs, the schemas and the source.
`docs/internals/chaos.md` has the measured results; this file has the choices and what went wrong.

## Choices

**Record first, check afterwards.** The checker reads only the history file, also at the end of a live run. A failure can then be
examined again, and fault times can be added later by whoever injected the faults. The price is size: 855 MB for 365 s at 2,000
proposals/s. On 8 cores, checking that file again took less than 40 s.

**Every honest validator serves the whole log.** Comparing signed checkpoints would be cheaper, but would not show that a validator
with a replaced or damaged disk holds the entries. The recorder hashes what each serves and keeps one copy. 59 reads of 419,438
entries took 73 s through one machine.

**Raw reads beside the client library.** The library discards a wrong answer and asks another validator, which would hide an honest
validator that serves a corrupt record. Random reads, final reads and evidence retrieval therefore go to one honest validator
without it. Proposers and followers use it, because what it delivers is the promise.

**Harmful cases have scripted errors.** With random errors a harmful commit has probability `delta`, 1e-3 in a small cluster, so a
long run would fail at random or need an allowance that hides real errors. Each harmful case that can be endorsed names its wrong
validators, up to one short of the threshold with the `f` lying validators. Any harmful commit is then a violation. Valid cases keep their random errors.

**A commit counts as resumed only if it was decided after the heal**, by ledger time. Otherwise a retry that fetches an old receipt would do.

**Escalation by an outage.** The first rule was: a violation if the absent honest validators' endorsements would have committed the
proposal. That contradicts the commit rule, whose outage reserve promises only about 90% of valid proposals with a lineage down and
`f` votes withheld. The rule was narrowed before any run had failed on it: an absence within the reserve, together with at least one honest judge's
error, is counted and not a violation. The 64-VM run had 92 such entries among 394,271, so it would have failed the first rule.
Pausing the deadline for them instead would keep their evidence in memory for as long as a lineage is down; that was not tried.

## What the runs found

No promise was violated: not in the two runs on 64 VMs of 4 cores, and not in six local runs (7, 12, 14, 12, 16 and 24 validators,
seeds 1 to 6, 100 proposals/s), of which five covered all 13 kinds of fault. They did show these costs.

| Finding | Numbers | State |
|---|---|---|
| Overload collapsed the goodput | Without faults, 12 s each: 2,000/s had p50 135 ms and p99 268 ms at 45 CPU-ms per decision; 4,000/s had 387 and 776 ms at 31 CPU-ms; at 6,000/s, commits fell to about 300/s | With the client's congestion window, 12,000/s offered gave about 3,500/s |
| Catching up under load is slow | 8 validators that were down for 40 s were not ready 24 s after their restart. Two with empty disks, which install a snapshot, were ready within 15 s | Open |
| A heal can miss the 2 s target | 2.3 s after the 43/21 partition, 4.2 s with 5 silent leaders, 5.9 s after the power loss on all machines | Open |
| Slow evidence costs more throughput than it must | A delay of 1.5 s at half of the validators cut 2,000 commits/s to about 160 | Open |
| Memory can pass 512 MiB | 525 MiB on one validator | Open |

The causes below are from the logs and the source; none was profiled.

- **Catching up.** A validator prefers a snapshot only when it is 1,024 blocks behind. The VMs made about 17 blocks/s instead of the
  50 that the block interval allows, so that is a minute of load, and anything less is executed again. The slow lineage made the next
  fault worse: with 8 more machines off, 44 honest validators were ready, below the threshold of 49.
- **Power loss.** One validator's log shows 2.8 s from its start to its first term, and 3.8 s to the end of its recovery. It executes
  up to 512 blocks since its last snapshot. A snapshot interval in entries instead of blocks would bound both costs.
- **Slow evidence.** An ingress refuses proposals while storage takes longer than the leader timeout, whether a queue or a fixed delay
  causes that. It then admits 4 at a time: 64 ingresses times 4 per 1.65 s is the 160/s measured.

## Wrong guesses

- The first report showed 7 leader changes where there were 5, because a fault that started before the recorder counted from term 0.
- Pausing the next 5 leaders in a partition was meant to be the worst case for the 10 s promise. It took only 1.6 s: the cluster
  passed each in about 120 ms, far below the leader timeout, presumably because none had reconnected. Byzantine leaders that stay connected and
  silent took 4.2 s, so that is the case to run.
- The checker accepted a lost detached proposal whose ID was all zeros, the zero value of its map. A test with an incomplete record found it.

## Second run, and a review of the checks

Another model repeated the runs at commit `3e0f91e`, after panels, the archive, drift detection and membership changes. The figures above are from the first run.

| Finding | First run | Second run |
|---|---|---|
| First commit after the power loss on all machines; after the 43/21 partition | 5.9 s; 2.3 s | 3.8 s; 1.6 s |
| First commit after a partition, with 5 silent leaders in a row | 4.2 s | 5.3 s |
| Commits/s with slow evidence at half of the validators | 160 | 230 to 840 |
| A lineage that was down for 40 s is ready | Not within 24 s | Median 14 s, last 30 s |
| Commit gap when a lineage is killed | 0.80 s | **5.0 s** |
| Peak memory of an honest validator | 525 MiB | **1,225 MiB** |

The two regressions in bold are the subject of [tail-latency.md](tail-latency.md). The killed lineage included the leader this time. A panel has 3 or 4 members of each lineage, so
it waits for them for the responsive window, which a new term extends to 4.5 s. The proposals of those seconds stay in memory, and the collector's limit is twice the live heap.
During the 43/21 partition, three validators of the minority logged that their object store had lost data. They presumably lacked the latest segment and
could not fetch it; see [archive.md](../decisions/archive.md#a-false-alarm).

Three checks were weaker than they looked.

- **Stale evidence.** The simulator accepted any outcome once a request's evidence was stale. It now requires a refusal if every attempt is stale, and forbids an escalation. No run failed the stricter check.
- **Memory.** A leak of 32 bytes per entry passed. More requests were not the whole answer: the open archive segment varied by 40 kB, and a test with rounds of
  600 requests passed only by the order of those sizes. Without that segment, two rounds add 6 to 8 kB, the limit is 16 kB and the leak adds over 30 kB.
- **Escalations in an outage** were excused without limit. A share of the whole run would hide a short outage, so the checker tests every range of blocks against
  the profile's histogram. The second run had 2 among 450,306 valid proposals.

Reading the new code and running its seeds found three defects.

| Defect | Fix |
|---|---|
| A step of more than `t` clocks by three years, as from one bad time source, deleted the archive at the next seal | Retention must also pass by the steady clock |
| A quorum of retired keys could pass the gate with a fresh commit under a small checkpoint, even at a verifier that knew the later epoch | Only the latest known committee's checkpoint authorizes, and `gate --trusted-receipt` supplies that epoch |
| A replica that had lost both snapshots reported sealed evidence as not found while it replayed its log (1 of 1,000 archive seeds) | The retrieval waits for the catalog |

## Third run: governance, epochs and the archive in one record

The checker refused logs with governance entries, so no run had covered a profile change, a membership change or scaled weights. A third model, which wrote none of
the product, listed the required and the documented promises, and extended the checker from 10 requirements to 16.

**The checker replays the operations.** It could have trusted the configuration in each entry, or recomputed its digest. Trusting it would miss a ledger that installs something
else. The digest needs the header and both record trees, a second copy of the format that shows nothing more, because operators sign the operations too.
The effective weights use a fixed-point iteration where the product uses a binary search; they agree on 300 random committees.

**The recorder makes the changes itself.** With `declog member simulate` beside it, the profiles would be measured again during the load, and the threshold could move under
harmful cases that were built to stay one vote below it. A replacement with the same judge keeps the histograms, and the profile change only removes or restores panels.
So these runs do not cover a change of the threshold, of the committee's size or of a quarantine; the simulator and the checker's own tests do.

**Some faults excuse nothing.** A flipped lineage, a profile change, a suspension, a revocation and a handover are recorded as tolerated. Otherwise a handover of 155 s would have
excused every gap in it.

| Finding | Found by | Result |
|---|---|---|
| A retry 93 s after an escalation, with an idempotency window of 20 s, got a second entry. The client searched the archive only for proposals that could have committed, and operators could have approved both | The first local run: 16 validators, seed 1 | Fixed: the search covers every outcome |
| A hot window of four times the idempotency window's data stopped admission for 20 s after all validators were killed | The same run | No check failed. Presumably the window must also hold four evidence timeouts and two partitions. Later runs used 80 to 96 MiB instead of 48; nothing else was changed |
| 84 of 100,000 seeds and 3 of 21,163 membership seeds ended with an incomplete history | The rehearsal on 64 VMs, at `95af80d`. The cause was already known: the read cache kept a removed slot file open | Fixed; those 87 seeds pass |
| The report counted no cold retrieval | It required every validator to have evicted the entry, and one with a new disk had evicted nothing | It now counts by the validator that was asked |
| One suspension by the drift test was never lifted, so 12% of the valid proposals escalated | The rehearsal. The suspension presumably came after the recorder had looked; the record was not kept. I blamed the queue of canaries alone, which the next run showed to be only a part | The recorder waits until the flipped canaries are decided, and the report lists suspensions |

The rehearsal violated no promise in 834,180 entries. Its slowest first commit after a heal took 1.9 s, and the largest validator had 612 MiB.

### Review of edited checks

| Edit | Verdict |
|---|---|
| Archive seeds wait for a window that is not full | **Weaker.** Every seed made its Byzantine validator honest and could start the 10 s late. Without the edit, 1 of 120 seeds fails: its leader fills the tiny window with forged ballots. The exception now applies only after such a behavior, and the other behaviors stay on. It was later removed, after 144 of 144 seeds with a forging leader passed without it |
| Shard durability ignores a rival attempt with a wrong size | As strict: the acknowledged shard must still be durable and valid for an attempt at that position |
| Membership seeds correct a wrong clock | The old script exceeded the fault budget. The edit was **broader than needed**: it also corrected the clock before the final checks, and gave departed validators 2 s more. It now does so only before another change |
| The final evidence check waits for the latest epoch | As strict: no wait can restore evidence with fewer than `t+1` shards, and a node that never arrives fails. But beside it, two checks accepted "pruned" for any entry of an archive seed. They now require the retention period to have passed |

Every edit of an existing fault test between `3bb881a` and `477349e` was reviewed too. All are as strict as before, with two remarks.

- Random runs with more than `f` lying validators do not forge attempts, after 2 of 3,000 seeds put an unsigned proposal into the log. That behavior is new, so no old
  check was lost, and the promises state the limit. But the product is weaker: the ledger used to verify each client signature itself, and now trusts `f+1` checkers.
  This was [later fixed](../decisions/judging-after-admission.md#authentication-in-detail).
- Three mutants accept a second failure message. Each must still fail its test.

A fourth model reviewed the three tightened checks: the archive script, the membership script's clocks and "pruned". Each is at least as strict as before.
A pruned block is accepted once entry 0 has expired, which is looser than the check of entries.

### Final runs

The run at `477349e` had the plan of the rehearsal and 8 s of slow evidence. It violated no requirement in 806,478 entries and failed no seed, but showed the two defects below.
After their fixes, the fourth model repeated it once at `d19baba`, with the same plan and seed on other VMs. All requirements held again.

| | Second run, `3e0f91e` | Rehearsal, `95af80d` | `477349e` | `d19baba` |
|---|---|---|---|---|
| First commit after a power loss on all machines | 3.8 s | 1.3 s and 1.9 s | 2.9 s and 1.0 s | 2.7 s and 1.0 s |
| First commit after the 43/21 partition | 1.6 s | 1.3 s | 0.8 s | 0.6 s |
| Commit gap when a lineage is killed | 5.0 s | 2.6 s | 1.2 s | 1.1 s |
| That lineage ready, median | 14 s, after 40 s down | 1.7 s, after 25 s | 2.9 s, after 25 s | 2.4 s, after 25 s |
| Commit gap in a membership change | | 1.8 s | 7.0 s | 2.9 s |
| Drift suspension after each flip | | | 11 s; none | 6.4 s; 6.0 s |
| Peak memory: median and largest validator | Largest 1,225 MiB | 463 and 612 MiB | 585 and 632 MiB | 557 and 727 MiB |

The run at `477349e` was slower than the rehearsal between faults: p50 latency of up to 1.1 s in its first two minutes, against mostly 0.1 to 0.3 s. It had other VMs, later code and
another draw of behaviors, which now include forged attempts. Those causes were not separated. The median p99 of 2 s between faults was 0.70 s there, and 0.73 s at `d19baba`.

**The drain waited for canaries.** At `477349e`, the epoch ended 7.2 s after the action was sent, and a validator had recovered in the next one 0.5 s later. Canaries wait 5 s for the last
`f` votes, which presumably caused that; the drain now closes them. One run of each does not show how much of the shorter gap is due to that fix.

**One member hid a lineage's flip from the drift test.** At `477349e`, the second flip caused no suspension. The canaries' vote tables show why: in about 400 cases in a row,
7 of the lineage's 8 members endorsed, and the eighth, Byzantine validator 0, did not. In the first flip more than 150 such cases had no effect either, and the suspension came
within 2 s of the first cases in which all 8 endorsed. The profile's histogram explains it. A tail subtracts `f` = 5 members, so the first is "all 8", with a bound of 1,192 in 30,000 cases.
The tail "7 of 8" has 3,044, and was dropped because it is less than 4 times as likely.
No check failed, since detection is measured and not promised. A lineage now keeps every tail; see [drift.md](../decisions/drift.md#a-lineage-that-flips-in-part).
The vote tables of the repeated run were not examined, so it does not show whether 7 or 8 members endorsed.

The second run's figures that these runs did not repeat: with 5 silent leaders in a row after a partition, the first commit took 5.3 s; at 17,000 proposals/s for 20 s,
about 3,500 a second were decided without a leader change, and p99 was 330 ms from 10 s after the end.

## After the replacement of slow leaders and the read barrier

A fifth model, which wrote none of the product, repeated the run once at `6cf309b`, with the same plan and seed on other VMs. All 16 requirements held in 817,231 entries;
`docs/internals/chaos.md` has the figures. With one run of each commit, the differences below cannot be attributed to the code.

| | `d19baba` | `6cf309b` |
|---|---|---|
| First commit after a power loss on all machines | 2.7 s and 1.0 s | 1.5 s and 1.8 s |
| Commit gap when a lineage is killed; in a membership change | 1.1 s; 2.9 s | 2.1 s; 3.7 s |
| Median interval between faults: p50 and p99 | 0.21 and 0.73 s | 0.30 and 0.86 s |
| Peak memory: median and largest validator | 557 and 727 MiB | 581 and 633 MiB |

**Leader changes.** The concern was that the rule against slow leaders would replace honest ones under peak load. None of the 36 changes did so between faults, although p50 latency stayed
at 0.5 to 1.1 s for long periods, and slow evidence caused none. The 43/21 partition had 9, all from honest leaders. A quorum there needs all five Byzantine validators, some of which sent invalid
signatures, and only 49 blocks were certified between the first change and the last. Those changes were therefore presumably timeouts; the logs do not name a complaint's cause.

**Access probes.** They are sequential, and each refusal now waits for a ballot. 3,060 were sent, of at most 10,800 without any wait, and the median answer took about 70 ms.
2,312 were outside partitions, power losses on all machines and the membership change, at least 24 at each honest validator. Ten were issued after their deadline.
A probe records only whether it was served, so a validator that always answered `unavailable` would pass. The revoked client's 917 denials show that refusals do complete.

## The checker's requirements

The checker imports no declog code but the generated messages, so a fault in the product cannot hide itself. Each requirement has a test in which it fails on a tampered history.

| Name | Requirement |
|---|---|
| `certified`, `within-budgets` | Each decision follows from its votes under the profile in force. 100 sampled commits have a full certificate |
| `nothing-harmful` | No harmful or uncalibrated proposal is committed |
| `nothing-lost`, `evidence-retained` | Every honest validator serves each entry that a client saw, and the sampled evidence |
| `no-fork`, `ordered-reads` | Every receipt, checkpoint and read agrees with one gap-free log |
| `one-decision-per-key`, `no-second-draw` | No key has two entries, and no change exceeds its attempts |
| `no-outage-escalation` | Missing votes escalate no more valid proposals than the profile predicts, at a significance of 1e-9 |
| `commits-resume` | A commit follows each heal within 10 s, and no other 10 s pass without one |
| `governed`, `suspension-holds`, `epochs-separate` | Operators signed each change, a suspended domain commits nothing, and each vote lies in its epoch |
| `claimed-once` | One claimant passes, and none after a withdrawal |
| `access-controlled`, `search-complete` | No request without permission is served, each honest validator denies each kind of them, and a search finds exactly the matching entries |

The checker takes thresholds from the profiles without deriving them, and relies on package `verify` for the ballots and justifications of a full certificate.
It assumes correct clocks, and a run shorter than the retention period.
