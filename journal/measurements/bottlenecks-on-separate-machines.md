# Bottlenecks on separate machines

## Questions

The [first runs of release 0.4](separate-machines-0.4.md) left questions that one machine cannot answer, because 64 validators there reach less than half of 2,000/s and wait for CPUs:

1. Why does the busiest generator run late? Its 360 proposals/s should need one of its 8 cores.
2. What saturates at 4,000/s, while a validator uses 1.4 of 4 cores? The suspect is its run loop.
3. Which parts of a round make up its 24 to 49 ms?

They need profiles of generators and validators at the reference size, with one short run at each rate.
