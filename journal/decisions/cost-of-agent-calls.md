# The cost of agent calls

## Problem

On 64 VMs of 4 cores at 2,000/s, `planned-change` left 5.9% of the proposals undecided after 40 s. It calls judges of seconds through the agent protocol, and changes the epoch once.
We suspected the change. A run without it showed that **the agent protocol alone saturates these machines**. Each column is one run.

| | `uneven-judges` | `uneven-agents` | `planned-change` | The same, repeated |
|---|---|---|---|---|
| Undecided | | 4.2% after 14 s | 5.9% after 40 s | 11.4% after 25 s |
| CPU-ms per decision | 53 | 96 | 112 | 111 |
| Judge calls per decision | 34 | 35 | 42 | 41 |
| The collector's share by the runtime, with idle workers | 8% | 27% | 34% | 32% |
| Round, ms | 28 | 155 | 183 | 162 |
| Mean profiled heap, MB | 510 | 800 | | 990 |
| Largest resident size, GB | 1.55 | 1.96 | 1.98 | 1.98 |

In the first run of `planned-change`, the p50 rose from 6.3 to 7.5 s and refusals began before the epoch ended. So there was no spare capacity for the 12,000 dropped proposals.

## Where the time goes

These are the profiles of nine validators in `uneven-agents`. The simulated agent runs in the validator's process, so it shares its cores, its heap and its budget. A real one does not.

| Part | CPU time | Allocated bytes |
|---|---|---|
| The agent: its server, the decoding and hashing of the case, and the simulated judge | 25% | About 28% |
| The validator's client | 12% | 20% |
| Unpacking the bundle again and checking the agent's citations | 6% | 7% |
| The collector's workers and assists | 17% | |

With 4,000 waiting calls and the agent in another process, a call holds 23 KB of stacks and 12 KB of heap in the validator, and 12 KB and 11 KB in the agent.
For the slowest lineage's 6,000 calls that is 350 MB, of which 210 MB are stacks. The live heap does not count those, but they leave less room for garbage.

## Changes

| Change | Effect |
|---|---|
| The replica of an ended epoch is freed ([V6-360](../bugs/v6-360-replica-outlives-its-epoch.md)) | At most the 190 MB between the two profiled heaps, which include the backlog too |
| A call takes its chunk from a pool, instead of joining all items | That was 14% of the allocated bytes. A test that builds and sends 56 KB allocates 98 KB per call instead of 151 KB |

Four validators with 1 GiB each took 300/s for 45 s on six shared cores. The builds alternated, and the first run after has only the first change:

| | Before | After |
|---|---|---|
| Undecided after 30 s, of 13,500 | 604, 0, 0 | 0, **692**, 1 |
| CPU-ms per decision | 14.7, 16.5, 16.9 | 15.0, 16.6, 17.6 |
| Largest resident size, MiB | 1,008, 1,121, 978 | 895, 887, 978 |

Other work saturated the host, so **these runs show no gain in time**. Neither change has been measured on separate machines.

## Wrong guesses

- **The API's connections** keep no server of an earlier epoch.
- **A waiting call** was expected to hold one of Connect's pooled buffers. It holds none.

## What remains

V6-361: by the profiles these two changes save only a few percent of the CPU time, so 2,000/s with agents on the same 4 cores still has little or no spare capacity. None of these was built:

| Option | Estimate from the profiles |
|---|---|
| The agent's server decodes chunks into pooled buffers | 13% of the allocated bytes. An agent's rationale may share the evidence's memory, so reuse could corrupt it |
| The check of a verdict returns its buffer to the pool | Up to 7% of the allocated bytes. It needs another type for `Case.LoadBundle` |
| 64 calls per connection instead of 256 | 2% of the CPU time, all in the agent, for about 25 MB of buffers |
| One stream for many calls | Most of the stacks, and part of the client's 12%. It changes the protocol of every agent |

The seven further judge calls per decision after a change were not attributed. The count includes resumed calls, which do not reach the agent, and the calls of undecided proposals.
