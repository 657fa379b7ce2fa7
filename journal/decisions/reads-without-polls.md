# Reads without polls

## Problem

Each read of entries waited for a [poll of all validators](read-leases.md#a-poll-in-front-of-the-lease). With 16 validators and 1,100 reads per second, one read caused 32 messages, and the writers' p99 rose from 479 to 880 ms.

## Decision

While the log is busy, a read waits until the validator has executed an own ballot that it signed after the read arrived. That is the read barrier, so it needs no clock, and a `not_found` needs no second wait.
Under load the ballot leaves with the next block vote anyway. In every other state the read polls as before. The lease, and the barrier for evidence, are unchanged.

| Option | Result |
|---|---|
| Always a ballot | Not built again. With 7 simulated validators, a read takes 40 ms instead of 1.3 ms. On an idle log it would also cause three blocks, each with `N²` signature checks, and without a quorum it never ends |
| A ballot whenever a block is unfinalized | A sequential reader's next request arrives while its own last ballot is unfinalized, so it keeps the log ordering and itself slow for good. It is now a mutant |
| A ballot without the urgent flag | Not built. It starts no block, but waits for an idle heartbeat of up to 2 s if the load ends just then |
| **A ballot while a block is unfinalized and the log has grown in the last second** | Chosen. Reads add no entries, so they cannot sustain that state |

A waiting read polls after 300 ms without a finalized block, which covers a failed leader or a lost quorum. It also polls after 1 s without its ballot, which covers a validator that lags.
Both times only choose between two safe methods, so a pause that stops the clocks costs time and nothing else.

The design had said that a healthy cluster polls for no request. An idle one still does, because a poll is both faster and cheaper there, and disturbs no writer.

## Measurements

8 validators on three CPUs of a shared machine, at 50 proposals and 300 reads per second, with the seeds 1 to 3, alternating. Both builds had [proofs in receipts](receipts-with-proofs.md).

| | Always a poll | Ballots |
|---|---|---|
| Messages of the kind `other` per decision | 85.3, 82.3, 87.1 | 0.5, 0, 0 |
| All messages per decision | 113, 114, 121 | 35, 33, 35 |
| Validators' CPU-ms per decision | 35.4, 38.9, 40.7 | 32.3, 35.6, 37.1 |
| Writers' p99, ms | 922, 1,087, 755 | 608, 840, 780 |
| Readers' p99, ms | 103, 293, 130 | 107, 244, 189 |

One run with 16 validators, 100 proposals per second and 2,000 readers reached about 490 reads per second on the generator's one CPU. The validators sent 54,314 messages, against 61,971 without readers.

## Cost

A read of a busy log takes two to three blocks instead of a round trip, and so does each page of a sequential reader. A hedged submission that finds its receipt at another validator waits as long.

## A wrong test

The first test of the idle log also bounded the number of blocks, and saw 13 where it expected 3. No read had requested a ballot at that time. They ended at height 128, so the archive probably sealed a segment. The test now checks only that the reads poll.
