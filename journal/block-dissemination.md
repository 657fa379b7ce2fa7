# Sending blocks

## Problem

The leader sends each block 63 times. At 2,000 proposals/s a block has about 16 KB and a round takes 12 to 18 ms, so that is 55 to 75 MB/s
from one machine, against 13 MB/s for an average validator. The network and its queues were the largest part of a round.

## Options

**Whole blocks from the leader.** One hop, and the connection authenticates the block.

**Relayed blocks.** The leader signs the proposal and sends it to 8 relays, which rotate with the height. Each forwards it to 7 others. It is the
commit "Relay large blocks through a two-level tree", which the next commit removes. The simulator's checker and adversaries were not
adapted to it, so some of their tests fail at that commit.

64 VMs of 4 cores, typical workload, alternating runs of 7 s; the worst of four generators:

| | Rate | Round, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| Whole blocks | 2,000/s | 17.5, 18.5, 15.4 | 113, 118, 101 | 164, 175, 149 |
| Relayed | 2,000/s | 19.1, 19.8, 18.6 | 124, 125, 119 | 190, 185, 180 |
| Whole blocks, 45 KB | 4,400/s | 31.9 | 220 | 404 |
| Relayed, 49 KB | 4,400/s | 35.9 | 230 | 568 |

## Choice

Whole blocks. The guess was that 55 fewer sends would outweigh a hop of 1 ms. But the time to a quorum of votes did not fall (12.7 against 13.4 ms): a relay forwards
from its loop, which is then executing the previous block, and one slow relay delays eight validators. A failed relay is worse, because its group
must fetch the block, and with five faulty validators half of all rounds would have one.

Relays would pay where the leader's link is the limit, below about 1 Gbit/s at this rate. No such link was measured, so there is no switch.

Two other designs were only computed:

- **References** to ballots that every author sends to everyone. That is 4,032 messages a round instead of 126, or 63 more sends and receives for each
  validator: 4 ms at the measured 70 us a message, in a round of 12 ms. The ballots of one block also compress together.
- **Coded blocks**, one shard to each follower, which forwards it to all. The message count is the same 4,032, for shards of 700 bytes.
