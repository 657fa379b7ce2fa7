# Memory of judge calls in progress

## Problem

In `bench --table planned-change` at 2,000/s, 3% to 7% of the proposals had no decision after 40 s (V4-46). The slowest lineage has about 6,000 calls in progress per validator.
A heap profile of four validators, with about 850 calls in progress, gave this cost of a call:

| Part | KB |
|---|---|
| The decompressed bundle, in a pooled buffer | 60 |
| The agent's copy. The simulated agent runs inside the validator's process | 55 |
| The compressed bundle | 17 |
| Streams, manifests and the rest | About 25 |

That is 940 MB for 6,000 calls. Admission stops at a live heap of 1 GiB, which is half of the default `memory_bytes`, and commits need that lineage.

## Options

| Option | Result |
|---|---|
| A larger default budget | Not built. It would hide the cost |
| The agent's server drops its reference to the case | Kept. By itself, it lowered the profiled heap from 256 to 213 MB |
| Always keep only the compressed bundle during a call | Not built. It decompresses twice more and repeats the checks, also for instant judges |
| Do that once the live heap exceeds a quarter of `memory_bytes` | Kept. It was not measured by itself; by the table it saves 60 KB per call |

## Result

One run on 64 VMs, which were other machines and had other changes too, left 7 of 60,000 proposals undecided, and 99.97% of the valid ones committed.
It still had 10,395 refusals, a p99 of 12.8 s beyond the judges' time, and 88 CPU-ms per decision, against 28 with instant judges. The collector took 11% of the CPU time, and the target is 10%.
The first error named the ingress's queue and not memory, so CPU time is probably the next limit. In a local profile, the simulated agent took about a sixth of a validator's CPU time, and no other part stood out.
The epoch ended only after the load in that run, so it shows slow judges more than the change.
