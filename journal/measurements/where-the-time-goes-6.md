# Where the time goes in version 6

The hardware and the method are those of [release 0.5's table](where-the-time-goes-0.5.md).

## Questions

One machine has neither real links nor hosts that lose CPU time, and cannot carry 2,000/s with 64 validators.

1. The prototype's load has no bursts. What is the limit under the arrivals of the reference load?
2. Which functions of evidence, storage and transport take a validator's CPU time at full size?
3. How far are the p50 and the p99 of version 6 from the limit on the same hosts, after each step, and what is the highest rate?
