# Who writes to the peers

## Problem

Each connection had a goroutine that encoded, encrypted and wrote its messages. A broadcast or a batch of pushes woke 63 of them.
They entered the run queue of the loop's own processor, in no useful order, and waited there unless another processor was idle.

Timestamps on 64 VMs at 2,000/s showed 1.0 ms from a follower's finished ballot to its write, with a median of 0.6 ms. Each hand-off between goroutines cost 0.3 to 1 ms on the hosts that complete a quorum.
The ballot and its vote were two messages, which shared a write only by chance. In the followers' profile, the writers took 4.3% of the CPU time, the readers 6.8% and `futex` 5.9%.

## Options

| Option | Result |
|---|---|
| The caller writes everything, as in the prototype | Not built. A batch of pushes would hold the loop for 63 system calls, and a proposal's 63 writes took 2.6 ms on the VMs |
| One goroutine for each priority writes to all peers | Chosen for pushes, payload parts and certificates. A batch costs one wake-up, and leaves in a chosen order |
| The caller writes a vote or a relayed message | Chosen. The ballot waits in the queue for the vote, so both take one record and one system call |
| The caller of a broadcast writes until that goroutine runs | Chosen for proposals. It first also covered parts and certificates. On the VMs the leader's loop was then 76% instead of 62% busy, in different runs, so those went back |
| `TCP_QUICKACK` off after each read, to save pure acknowledgements | Dropped; see below |
| Records of our own below TLS, to save two copies | Not built. All of `memmove` was 2.3% of the CPU time |
| Shards of rationales in a grid of 8 by 8, with 14 to 25 messages instead of 63 | Not built. Forwarders would have to wait for their row and be authenticated, and one slow host would delay eight holders. It is the largest remaining saving of packets |

No shared writer may block. A write takes what fits 128 KiB, and leaves larger frames and whatever the kernel refuses to the connection's own goroutine.
That was not enough: `crypto/tls` answers a key update from the reading goroutine while it holds the lock of all writes. A peer that asks for one and never reads could have stopped the loop.
So the socket below TLS only buffers, up to a bound.

## Results

The machine was shared, and its hypervisor stole up to half of the CPU time, so only the direction counts. `BenchmarkRound` has a leader and 63 followers in one process, with a proposal of 42 KB.

| Three alternating runs on 8 cores | Before | After |
|---|---|---|
| Round, ms | 10.3, 7.6, 4.3 | 7.9, 3.7, 28.5 |
| Until the first follower has the proposal, ms | 2.1, 1.7, 1.1 | 0.9, 0.4, 3.8 |
| In `Broadcast`, ms | 0.3, 0.3, 0.2 | 1.3, 0.4, 7.0 |
| Allocations | 2,233, 2,237, 2,173 | 1,912, 1,880, 2,144 |

| 16 processes with one core each on 6 cores, three alternating runs | Before | After |
|---|---|---|
| p50 at 120/s, ms | 617, 989, 472 | 200, 515, 358 |
| p99 at 120/s, ms | 990, 1,994, 983 | 2,555, 1,116, 1,328 |
| p50 at 300/s, which overloaded them, ms | 962, 1,061, 765 | 932, 1,402, 2,350 |
| Blocks at 300/s | 119, 115, 145 | 193, 172, 155 |
| CPU-ms per decision at 300/s | 17.8, 17.6, 17.5 | 20.1, 19.9, 20.6 |

With saturated cores the change looked worse, and did so again in two of three further pairs, with a p50 of 2.4, 1.9 and 1.4 s before and 2.2, 2.8 and 3.8 s after. But the later runs of those pairs lost more time to the hypervisor.
So we ran both versions at once on the same three cores, with 8 validators and 60/s each:

| Three simultaneous runs | Before | After |
|---|---|---|
| p50, ms | 3,607, 3,126, 1,792 | 3,338, 2,405, 1,635 |
| p99, ms | 8,921, 6,794, 3,557 | Above 10,000, 6,159, 3,384 |
| Blocks | 73, 54, 101 | 108, 78, 111 |
| CPU-ms per decision | 22.1, 20.2, 19.9 | 24.7, 20.2, 19.7 |

**We had expected a lower cost per decision, and saw none.** On shared cores the rounds get faster, and their fixed cost takes what the transport saves.

## The order of a broadcast

The leader's link sends the copies one after another, so a copy for a slow or absent validator delays the quorum. The leader now sorts its followers by the mean position of their recent votes.
Positions need no time of departure, which a queue in the kernel or a tunnel hides. A validator that is sent to late also answers late, but a slow one still sinks behind it round by round.
Across regions that order was wrong, because the near validators answer first and have a round trip to spare. They go last if a quorum needs others. Only scripted tests show these gains.

## Acknowledgements

A local cluster sent 138 TCP segments for 60 messages, and on the VMs each packet passes a tunnel. The guess was that delayed acknowledgements would nearly halve the packets.
Segments per message in `BenchmarkPushes`, one run each, including the keepalives of idle connections:

| Senders of 16 | Interval, ms | Default | Delayed |
|---|---|---|---|
| 16 | 15, 30, 60 | 1.17, 1.22, 1.69 | 1.13, 1.21, 1.66 |
| 4 | 15, 30, 60 | 1.72, 1.89, 2.79 | 1.62, 1.78, 2.65 |

Linux already delays them where traffic flows both ways within 40 ms. Elsewhere it acknowledges at least every second segment, or after those 40 ms.
