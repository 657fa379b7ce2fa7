# Bottlenecks on separate machines

## Questions

The [first runs of release 0.4](separate-machines-0.4.md) left questions that one machine cannot answer, because 64 validators there reach less than half of 2,000/s and wait for CPUs:

1. Why does the busiest generator run late? Its 360 proposals/s should need one of its 8 cores.
2. What saturates at 4,000/s, while a validator uses 1.4 of 4 cores? The suspect is its run loop.
3. Which parts of a round make up its 24 to 49 ms?

They need profiles of generators and validators at the reference size, with one short run at each rate.

## First set (bfee3b99)

64 VMs of 4 cores and 8 generators of 8 cores. Each row is one run of 12 s, in this order.

| Version | Offered per second | p50, ms | p99, ms | CPU-ms per decision | Round, ms | Run loop busy |
|---|---|---|---|---|---|---|
| bfee3b99 | 200 | 100 | 1,736 | 174 | | |
| bfee3b99 | 2,000 | 194 | 894 | 36 | 31 | 24% |
| bfee3b99 | 4,000 | 398 | 1,057 | 27 | 53 | 39% |
| 0.3 | 2,000 | 170 | 366 | 30 | | |

- **Both suspects were wrong.** The run loop is mostly idle, and the client's queue for scans is not the cause.
- **A generator stalls when its heap grows into memory that the VM has never touched.** One burst grew it by about 50 MB, which took 1.7 s of system and stolen time. So the first run on new VMs is the worst, even at 200/s, and this order favored release 0.3.
- The log's fsync takes 9 ms under load, and 2 ms on the idle VM. A write into zero-filled space takes half of that.
- That commit also polled all peers for each client's hint, which added more messages than the evidence has. That was fixed afterwards.

## Questions for the second set

1. Do the shorter rounds, which so far only a fitted simulation shows, hold with real disks and links? What then limits the rate?
2. Does a smaller heap pay where new pages are expensive? A quarter of the validators run with `GOGC=150`.
3. Do a planned change and a provider's hang meet their limits at 2,000/s with slow judges? One machine cannot hold that load.

## Second set (4c5ca915)

Other VMs, one run of 10 s each, in this order. The generators of both versions now touch their heap before a run, which is no gain of the product.

| Version | Offered per second | p50, ms | p99, ms | CPU-ms per decision | KB per decision |
|---|---|---|---|---|---|
| 4c5ca915, with the group at `GOGC=150` | 2,000 | 137 | 380 | 42 | 722 |
| 4c5ca915, profiled | 2,000 | 234 | 427 | 36 | 655 |
| | 4,000 | 479 | 2,383 | 31 | 708 |
| | 7,000 | 747 | 21% timed out | 25 | 642 |
| 0.3 | 2,000 | 206 | 371 | 28 | 527 |
| | 4,000 | 438 | 1,041 | 22 | 530 |

- **The fitted simulation had predicted 63 and 86 ms.** It has no stolen CPU time, of which the leader of the second run lost 20 to 45%.
- Short rounds made the choice of panels take validators for lagging, which added four to seven readers per decision. No run on one machine had shown that.
- The group with the smaller heap took 7% less CPU time.
- A planned change paused commits for 1.1 s, and a provider's return took 2.3 s. But 3% and 4% of the proposals had no decision after 40 s.

## Questions for the third set

1. How does the result compare with release 0.3 in three alternating runs, after the extra readers are gone?
2. Does the new admission leave a healthy cluster alone, also across three regions, and keep its goodput when the links are the limit?
3. Do the loss of one of three zones and a planned change now meet their limits at 2,000/s?
