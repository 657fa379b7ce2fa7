# The cost and the number of rounds

## Problem

A commit took five rounds, and a round cost about 6 CPU-ms per validator whatever it held. With 64 validators on one machine, latency is
the product of both, divided by the CPU time that the decisions leave.

A profile with kernel stacks, 64 processes at 100 proposals/s on a busy 32-vCPU machine, in percent of the validators' CPU time:

| Part | Share |
|---|---|
| Ed25519: 64 ballots, 17; the certificate, 11 | 28 |
| Reading and writing frames, pushes and keepalives included | 16 |
| Go's scheduler; its monitor thread | 9; 7 |
| Page faults | 4 |
| Write and `fdatasync` | 3.5 |
| Executing, decoding and archiving the block | 3; 2; 2 |

A signature costs about twice its microbenchmark there, so signatures explain more of a round than was assumed. At 1,800/s on a quiet machine
the scheduler falls to 1.9%, the monitor to 1.0% and the sync to 0.8%: most of their cost at low load is that of waking an idle process. That leaves signatures.

## One round fewer

The receipt needed a further block after finality, to carry the checkpoint.

| Option | Cost |
|---|---|
| Sign the checkpoint in a separate exchange (reasoned) | 43 more signature checks and two more messages per validator and round, to save an fsync |
| Finality after one round of almost all validators (reasoned) | With `t` = 21, it needs 63 of 64 votes |
| A second ledger that runs ahead and only computes checkpoints (reasoned) | Execution twice: 7% of the CPU time, about what the round saves |
| **The one ledger runs ahead, and effects wait** (chosen) | A rollback, and every reader of the ledger must know that it can be ahead |

The certificate that finalizes a block arrives just before the next block is executed. At that moment the ledger is exactly at the finalized block,
so the code that applies a block's effects did not change. The readers between two blocks did: the archive's floor, the settling of partitions, the states
"pending" and "stored", and the configuration under which later blocks are verified. The last could have made replicas diverge, because two branches can give one
sequence number to different configurations.

An undo log would have touched every rule of the ledger. A rollback instead replays from the latest snapshot, in a job. That is slow, but it needs a
certificate that at most `t` correct replicas have seen when the term ends.

| `declog bench --validators 8 --rate 300 --duration 5s`, alternating, busy machine | p50, ms | p99, ms |
|---|---|---|
| Before | 117, 119, 121 | 135, 143, 169 |
| After | 98, 97, 93 | 134, 119, 107 |

That is one block interval of 20 ms. Widening and confirmations also start at certification now; their gain was not measured alone.

The change exposed an old delay. After the last block with content was final, the leader went idle, and followers learned of that finality only 200 ms later.
Until then they expected a block and held back new attempts. The leader now proposes once more.

## Signatures: nothing kept

| Option | Result |
|---|---|
| One signature for a ballot and a block vote: 64 checks a round instead of 107 (computed) | A certificate needs each signer's ballot digest, 1,376 bytes. The largest receipt has 8,057 bytes, and the limit is 8 KB |
| A batch verifier with one term per distinct key | 16 signatures of 4 keys: 18.4 and 18.9 us each instead of 21.3 and 24.6. No gain for certificates and ballots, whose keys all differ. Not worth an own batch equation |
| The certificate and the ballots in one such batch (computed) | About 14% fewer point operations, but 107 checks instead of 43 before each vote |
| The library's scalar code instead of AVX2 (`GODEBUG=cpu.avx2=off`) | 32 us instead of 22 |
| No ballot without content | Already so; under load every validator acknowledges a shard in every round |

The microbenchmark is `go test -run '^$' -bench Verify -cpu 1 ./signing`, on a busy machine.

## Silent leaders

A new leader had 1.05 s for three rounds, even if it never sent the first proposal. That proposal now has a quarter of the time. In the simulator, five silent leaders after a
partition cost 1.71 s instead of 6.44 s. Leaders that propose and then stall still cost 6.4 s.
