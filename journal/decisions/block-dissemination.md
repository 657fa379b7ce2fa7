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

## Parts that go ahead of the proposal

Timestamps on 64 VMs at 2,000/s showed that a proposal of 24 KB reached the median follower 4.5 ms later than a certificate of 3 KB did. Compressing it took another 1 ms.
The leader's link was idle while it waited for votes, although it already had most ballots. Zstandard frames and repeated protobuf fields can both be concatenated,
so the leader can compress and broadcast those ballots early without a new format.

One set of 64 VMs of 4 cores, the reference load, one run of 9 s each. The hosts got faster from run to run, so the table has only adjacent runs.

| Rate | The proposal omits | Round, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| 2,000/s | Nothing | 15.9 | 96 | 254 |
| | A certificate that went ahead | 15.3 | 93 | 216 |
| | That, and parts of 16 KiB | 16.7 | 100 | 233 |
| 4,000/s | Nothing | 41.0 | 293 | 711 |
| | The certificate and the parts | 33.3 | 223 | 441 |

The guess of a 15% gain at 2,000/s was wrong: a part's 63 packets delayed the incoming votes by more than the proposal gained. So parts start at 56 KiB of ballots, which that rate reaches only in bursts.

## Relayed parts

The leader sends about 23 KB per decision, so at 300 MB/s its link would bind near 13,000/s. Commit 6a855f0 sends each part to one follower, which broadcasts it, and 296c373 removes that.
The prototype trusts its relays, so it shows the most that relaying can gain. One run each, on another set of VMs:

| Offered/s | Links | Parts | Decided/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 6,500 | About 3 Gbit/s | From the leader, before and after | 4,850; 5,746 | 559; 467 | Overloaded |
| | | Relayed | 5,404 | 483 | Overloaded |
| 3,500 | 1 Gbit/s | From the leader | 3,490 | 241 | 499 |
| | | Relayed | 3,461 | 244 | 616 |

A relay's link and CPUs are busy with evidence, whereas clients avoid the leader. With relays, a tenth of the proposals waited 19 to 25 ms for their last part. The leader therefore sends all parts itself.
Coded blocks were not built: they need the same relays, and more packets.
