# The peak as scenarios of `bench`

## Problem

The targets for the peak combine gates, followers, readers and one large client, for five minutes and under seven faults. `bench` could send each part, but reported only the first fault and the last recovery, and nothing about refusals. Faults from outside, such as a real loss of power, did not appear at all.

## Decisions

| Question | Decision | Rejected |
|---|---|---|
| Where do the readers and gates belong? | In the scenario's `[load]`, as defaults of the flags | Flags alone: eight generators must agree on four more values |
| One client with a fifth of the load | The first client's share is set to 20%, and the others keep their Zipf distribution. Without the key, the random sequence is that of the reference load | The Zipf distribution alone gives 18% of 1,000 clients, but 37% of ten |
| When is there no quorum? | The runner derives it from the validators that it has stopped or cut off. For a fault from outside, `--faults` states it | Deriving it from a gap in the commits would excuse every stall |
| When has a fault ended? | At the first second from which the p99 is below 1 s, both over 2 s and until 1 s before the next fault | The first good second alone hides a relapse. Every second alone lets one burst decide |
| The delay of a refusal | The time to a proposal's first refusal. The client goes on retrying, as it does for users | Ending the call at the refusal would remove the retries, which are part of an overload |
| A lost entry | The merge compares the proposal ID that each client saw at each index | Each client verifies only its own history, and a short-lived one has none. So an entry that a loss of power replaced could pass |
| A failed step with several generators | The run continues, and the report has the error | Generator 0 used to exit without its record, which voids the others' |

At 12,000 proposals per second, the first client alone sends 2,150, which needs 7 to 10 cores. `--split-busy-clients` runs each client with over a quarter of a generator's rate in all generators.
It is off by default, because each copy has its own connections and retry budget, which the reference load's client has only once.

## What readers and gates cost

The merged profile of eight followers among 64 VMs, in 12 s of `peak` at 2,000 proposals and 1,900 claims per second:

| Work | Share of the CPU time | Each |
|---|---|---|
| `ReadLog` and `GetDecision`, without HTTP | 0.5% | |
| Verifying the claims of blocks, mostly on a worker while the block is synced | 4.3% | 32 µs, at every validator |
| Applying them, on the loop | 3.5% | 27 µs, at every validator |

We had expected the reads to matter, because each passes the loop. They do not, so nothing was changed for them.
The claims do: 40 in a block add a computed 1.1 ms to its execution, and a voter's execution took 3.4 ms instead of 1.7. Their profile is flat, and no validator may skip a signature.

With 16 validators, 100 proposals per second and 2,000 readers, who reached 590 reads per second, the writers' p99 was 678 ms against 705 ms without readers. A read caused 0.1 messages between validators. That is one run.
An idle log [still polls](reads-without-polls.md) for reads. It has no writer to delay.

## The readers' own CPU time

A generator spends about 20 µs on each followed entry. In that run, followers, readers and gates raised a generator's CPU time per proposal from about 4 to 12 ms. Three of eight generators then lagged, by a p99 of 55 to 633 ms, and set the writers' p99 of 902 ms. The other five had 391 to 470 ms.
Real followers do not share a garbage collector with the writers, so `--reading-generators` gives them processes of their own. **That changes the benchmark and not the product.**
