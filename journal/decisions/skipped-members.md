# Overloaded validators beside slow judges

## Problem

With `uneven-judges` on 64 VMs at 2,000/s, the p99 beyond the judges' time was 3.4 and 5.9 s in two runs, with 36.0 and 39.7 judge calls. The target is 1 s with 37 calls.
In the first run the median was 0.42 s, and a tenth of the proposals had over 1 s. The clients' uploads explained almost none of that.

Seven validators had loops that were 88% to 100% busy, and five of them lost over 40% of their CPU time. Blocks have priority on the loop, so their bundles waited in the sockets.
The panel choice ignored stragglers while the judges were slow, because it measured lags in blocks, up to four, and could not tell 80 ms from 3 s.

A bundle also passed that backlog up to four times: as a message, after its unpacking, after its signatures, and as the result of an agent.

## What the figure measures

`declog bench` subtracts the time at which the votes *of the entry* would have committed, had all their calls started at once. A vote that is not in the entry costs nothing.
So a proposal has a large overhead only if it uses a call that started late: that of a straggler, or of a validator that a widening added. We left that definition alone.

It can be gamed. Never asking a validator that is 0.5 s late lowers the figure, and raises the real latency. Each table therefore has both.

## Options

A Monte Carlo model of the commit rule drew 60,000 proposals for each option. It had the default thresholds, minimums and correlated errors, a base overhead of 0.3 s,
two dead validators, and six whose lateness was log-normal with a median of 0.5 s. That lateness did not depend on their load.

| Option | Calls | Over 1 s | p99 overhead, s | Latency: p50; p99, s |
|---|---|---|---|---|
| As before | 31.8 | 4.1% | 2.5 | 5.5; 11.4 |
| The ledger widens after 0.4 s if the members that have stored leave no reserve | 37.3 | 2.5% | 1.5 | 5.0; 9.3 |
| The ingress starts at a stage with a reserve without the stragglers | 36.1 | 2.0% | 1.5 | 5.0; 9.5 |
| Both | 36.5 | 2.0% | 1.4 | 4.9; 9.4 |
| Always the stage of 40 | 38.8 | 2.2% | 1.4 | 4.8; 8.7 |
| The ingress's choice, and it asks no straggler at all | 35.7 | 0.9% | 0.9 | 5.4; 10.5 |
| For comparison, without stragglers or dead validators | 32.2 | 0.7% | 0.3 | 5.1; 9.8 |

- **No widening reaches the target.** We had set out to widen on missing acknowledgements. It adds nothing to an ingress that knows the stragglers, and the late votes still count in the wider stage. It was not built.
- **The lateness itself has to go.** It is a queue, so fewer bundles remove it. The last option but one does that bluntly, and is slower than asking the stragglers.
- A minimum of 3 among a lineage's 4 members is the usual cause of a widening, and not the threshold of 28.

## Design

The ingress samples one of its own attempts in each block. A validator that has not stored it 250 ms after a quorum is *late*. The first stage needs a reserve without the late ones,
and the attempt *skips* as many of them as leave that reserve. A skipped validator works off its backlog, and is asked again 500 ms after it is in time. That is backpressure, and holds its lateness near the limit.
For 3 s more, the first stage needs its reserve without that validator, because its backlog soon returns.

[An earlier trial](stragglers.md#version-6-validators-that-are-often-late) sent stragglers only shards, and failed because the ledger still counted on them and they pulled the bundles. `Attempt.skipped_members` now tells it.

| Question | Answer |
|---|---|
| Can a lying ingress commit more? | No. The stages and their thresholds are unchanged, and withholding a vote completes none. A commit that awaits a skipped validator's dissent widens at once |
| Can it make others look late? | Each ingress samples only its own attempts |
| Why not let a late validator decline? | An abstention counts as a dissent, and would arrive as late as its vote |
| Why not give bundles a fair share of the loop? | Only argued. A full loop would then lag in blocks, which delays all its votes, and which no ingress can relieve |

The loop also runs the results of jobs and of agents ahead of further bulk messages. Its gain was not measured by itself, because the simulator has its own loop.

## Results

`BenchmarkUnevenJudges` has 64 validators at 100/s for 20 s. An overloaded one has the capacity for 70% of its share of the bundles. One seed:

| Overloaded | Variant | Calls | Over 1 s | p99 overhead, ms | Latency: p50; p99, ms |
|---|---|---|---|---|---|
| 3 | Without the late monitor | 32.1 | 2.7% | 1,557 | 5,387; 10,224 |
| | A wider first stage only | 34.1 | 1.0% | 989 | 5,056; 9,436 |
| | With skipping | 32.7 | 0.6% | 137 | 5,226; 9,986 |
| | **Also the further 3 s, and the fix of V6-240** | 33.4 | 0.5% | 129 | 5,076; 9,686 |
| 7 | Without the late monitor | 33.1 | 4.4% | 1,914 | 5,406; 9,646 |
| | A wider first stage only | 38.4 | 5.0% | 2,530 | 5,297; 9,326 |
| | With skipping | 35.1 | 0.5% | 490 | 5,277; 9,436 |
| | **Also the further 3 s, and the fix of V6-240** | 35.5 | 0.2% | 178 | 5,016; 8,875 |

A wider stage alone can make it worse, because it sends the overloaded validators yet more bundles. The first row of each group already has the reserve for absent validators.

On 64 VMs, one run with skipping had a p99 of 1.48 s beyond the judges' time, a median of 0.26 s and 33.8 calls, and 1.4% of the proposals had over 1 s. No loop was over 88% busy.
That run also had a smaller heap and other hosts, so it does not show the gain of skipping by itself. Its new histograms of widenings and of the starts of calls revealed [V6-240](../bugs/v6-240-vote-latency-under-load.md).

## Repairs on a full link

The fix of V6-240 changed the checkpoints of a simulated run without panels, and `TestSlowEvidenceBesideAWaivedLineageUsesMostOfTheLinks` fell just below its 48 decisions per second. Four seeds had given 49 to 51 before, so it had little margin.
A trace of the slow link showed that up to a sixth of its bytes were shards for repairs. Those started 1 s after a decision, while all pushes were 1.4 s late.

| Change | Decisions per second, four seeds |
|---|---|
| None | 48, 48, 50, 49 |
| The first pull from an ingress without recent pushes waits for the shared lateness. This was our first guess | The same; dropped |
| A lagging reader computes its shard of a bundle below 2 KiB | 58, 56, 53, 57. Dropped, because the simulator would then hardly test the push of a bundle with its shard |
| **A repair also waits for the lateness that all pushes share** | 50, 53, 52, 51 |

## Later runs on 64 machines

With the fix of V6-240, a run of 80 s had a p99 of 1.07 s beyond the judges' time at 36.6 calls. A run of 5 minutes on busier hosts, with seven changes of the leader, had 1.59 s at 36.2 calls. Both miss the target of 1 s.
