# Timeouts follow the measured quorum delay

## Problem

Without one of three zones, a quorum needs all 43 survivors. On slow VMs, leaders then changed nine times and commits paused for 8.2 s (V4-47). Across three regions, each run had two leader changes.
The timeouts learned of a slow network only from failed terms: seven for the leader timeout, and `f+1` for the age of ballots. A change of the term needs the same slow quorum twice, and its first result takes three more rounds.

The simulator reproduces that if five survivors are paused for 60% of the time, with log-normal pauses of 100 ms at the median and 600 ms at most.
A round then takes 200 ms and a decision 5.3 rounds, so no leader can reach a median much below 1 s. The healthy median is 65 ms, because a quorum omits those five. Twice the healthy p99 is out of reach in this model.

## Options

| Option | Result |
|---|---|
| Replace no leader while few validators are responsive | Not built. Without one of four zones, five liars could fake that state and keep a faulty leader for good |
| Let the leader name the validators that it waits for | Not built. Followers cannot check that |
| Probe all peers continually | Not built. A wave has 8,000 messages, and a round's proposals and votes have 126 |
| Add the measured delay to each timeout | Not built. At 80 ms, five stalling leaders would gain 3.2 s and exceed the 10 s |
| **Probe shortly before a timeout, and take the larger of the timeout and a multiple of the delay** | Chosen. It replaces the extension after seven failed terms, and reuses its messages |

[The protocol](../../docs/internals/protocol.md#quorum-delay) has the rules. A silent leader gets no extension, because the loss of a zone often includes the leader.

## Measurements

`go test -v ./internal/lab/sim -run PausingSurvivors -sim.first SEED` has 20 proposals/s. These are the 20 s that start 5 s after the loss, for four seeds, each row sorted.

| | Quorum delay forced to 0 | With it |
|---|---|---|
| Leader changes | 3, 4, 5, 6 | 0, 0, 0, 0 |
| Longest gap, s | 1.2, 1.5, 1.9, 3.5 | 0.6, 0.7, 0.8, 0.8 |
| p99, s | 2.4, 2.9, 3.1, 5.0 | 2.0, 2.1, 2.2, 2.4 |
| Commits within 3 s, % | 86.5, 98.8, 99.8, 100 | 100 in each |

**The loss itself is not cheaper.** In `BenchmarkZoneLossWithStolenTime` at 200 to 1,000/s, its gap was 0.7 to 3.1 s, against 1.7 to 2.6 s in four runs before. Between 54% and 100% of the next 5 s committed within 3 s.
The two bad runs that we traced had a pausing validator as the next leader. In one of them only 75% of the following 5 s committed in time.

In `BenchmarkRegionsWithStolenTime` with rounds of 140 ms, one seed had one leader change without the quorum delay and none with it.

On 64 VMs at 2,000/s, the figures below are from different sets of machines and include other changes, so they give no ratio.

| | Before | After |
|---|---|---|
| `zone-lost-of-three`: leader changes; longest gap; valid commits | 9; 8.2 s; 52% | 1; 366 ms; 99.91% |
| Its p99 after 5 s, as a multiple of the healthy one | Timeout | 2.9. The target is 2 |
| Three regions: leader changes | 2, 2, 2 | 0, 0 |
| Their p50; p99, ms | 754 to 905; 3,000 or a timeout | 611; 1,031 and 592; 789. The target is 700 |

## What failed

- **A wrong model of slow rounds.** Delaying only the proposals made the simulated regions collapse at 1,500/s. The probable cause is that the next block's parts overtook the proposal, which TCP does not permit. Longer round trips at 800/s showed nothing like it.
- **Admission.** After the loss, ingresses refused everything for 2 s, because their oldest submission had waited for 2.5 s. Adding the base delay to that limit raised the timely commits from 92.7% to 99.0% in one seed, and changed nothing in another.
  With the later admission window, that change and a base delay of five rounds together gave 95.8% instead of 99.0% in one seed.

## Rounds across regions

The rounds themselves were not shortened. On the VMs, a round takes 111 ms, of which the quorum takes 92. A decision waits about 90 ms for its first block, takes four rounds, and its certificate needs 40 ms.
With rounds of 92 ms, that would be 500 ms at the median and 550 ms at worst. The 4% to 7% of decisions that miss a round set the p99.

| Option, by calculation | Gain |
|---|---|
| Votes to all validators, so that each sees irrevocability itself | None. The verdicts would reach the leader after 130 ms, and still miss the next proposal |
| The last round's votes also to the ingresses | About 45 ms, for 1,000 more messages per round |
| Pipelined blocks | About 200 ms of the p99, at the [cost described earlier](short-rounds.md#not-built) |

## Stored long timeouts (P24)

A timeout from an earlier release could exceed the limit that keeps faulty leaders within 10 s. Validators now apply the limit instead. An earlier cap at 900 ms had stopped slow clusters, which the quorum delay now covers.

| Seven simulated validators, a stored timeout of 4 s, and a limit of 2,494 ms | Stored value | Limit |
|---|---|---|
| Syncs of 1.5 s, or links of 30 KB/s | No needless leader change | The same |
| Links of 10 KB/s | None | Two in 90 s; all proposals commit |
| Links of 3 KB/s | No commit | No commit |

So the cost falls on links that are barely fast enough for a block, because a probe is small. Falling back to the stored value after seven failed terms would avoid it, but the 10 s must hold after such terms too.
A long block interval is [lowered too](../bugs/p24-long-block-interval.md).

## Liars that withhold only their votes (MB2)

[The fix](../bugs/mb2-withheld-votes-stop-slow-quorum.md) came later. If every honest quorum is slow, liars that answer probes make the quorum delay look short. Two designs were considered, and neither was built:

- Wait for `f` more answers after seven failed terms. With 43 to 47 prompt honest validators, liars could then delay their answers and extend their own terms beyond the 10 s.
- End that extension as soon as another peer becomes prompt. That keeps the 10 s, but liars that alternate between prompt and slow answers prevent the extension again.
