# Execution outside the loop

## Problem

Every validator executes every block, and did so on its loop. On a VM of 4 cores at 2,000 proposals/s of the reference load, the loop took 27% of a validator's CPU time,
and `Ledger.Execute` 11%, or 53 us per decision. At 16,000/s the loop has 62 us for everything. Execution is also on the critical path of a round,
because the next block carries its checkpoint.

A profile of 64 overloaded processes on one machine showed a feedback loop too. Once checks were 300 ms late, or clients retried, every ledger verified the attempts itself,
on the loop and mostly one signature at a time. That was 29% of the execution.

## Options

| Option | Result |
|---|---|
| All of `Execute` in a job | The voter, the ingress and the mempool read the ledger in most turns of the loop. They would wait for a lock, or need a second copy of all pending state. It would not shorten a round. Not built |
| Summarize a block's votes by position, without the ledger's state | Whether a group of statements counts depends on that state, so a second path is needed for blocks with a bad group. With slow judges a column has one vote. Not built |
| **Apply the statements to copies, in a job** | Chosen |

Between a block's proposal and its certificate, the ledger is at the block's parent and nothing writes it. So `Ledger.Prepare` can read it beside the loop,
and write copies of the vote tables. `Execute` installs them. It stages the statements again if it was given another block, or if governance or the removal of a forged attempt came first.
There is one code path, and a recorded run of 6,445 entries gave the same Merkle root as before.

## Gains

`go test ./internal/protocol/ledger -run '^$' -bench SteadyLoad -benchtime 4x -cpu 4` on a 32-vCPU VM at a load average of 36 to 40. The variants ran at the same time, three times.
Figures are medians in us per proposal, without signatures; a quiet machine needs about half. Slow judges leave 9,200 proposals pending.

| Each on top of the last | Fast judges: on the loop | In all | Slow judges: on the loop | In all |
|---|---|---|---|---|
| Before | 39 | 43 | 81 | 86 |
| Decoding in a job | 32 | 43 | 74 | 86 |
| **Statements in a job** | 16 | 42 | 44 | 101 |
| Deferred citations, removed | 16 | 45 | 36 | 96 |

**The work has moved, and has not shrunk.** With slow judges it grew by 15 us, because a vote table is copied twice for nearly every vote.
In a profile of 16 real processes, the loop had no sample in the staging of statements, so the job does finish in time.

| Other change | Gain |
|---|---|
| A snapshot's proposals are encoded and hashed on all cores | 9,200 proposals, 4 cores: 13 to 28 ms instead of 32 to 58, over nine runs |
| Overdue attempts are examined until four in a row are authentic | At most four needless verifications per block, at about 80 us each, instead of one per late attempt. No measurable gain on the recorded run |
| Attempts with a repeated key are verified in one batch, in the job, and an equal signature only once | Takes 2% of an overloaded validator's CPU time off the loop |
| A snapshot every 16,384 entries instead of 32,768, saved within 1 s instead of 2 | Halves the longest replay after a restart, by calculation |

Above 16,384 undecided proposals the interval doubles with their number, so that snapshots encode at most one proposal per entry. A restart then replays up to twice that number of entries.

End to end, the effect is within the noise of a machine at a load average of 80 to 90. `declog bench --validators 16 --rate 400 --duration 5s --timeout 4s`, each pair at the same time:

| Change | CPU-ms per decision: before | After | p50, ms: before | After |
|---|---|---|---|---|
| The split of `replica` into packages, commit d4447ec | 16.2, 16.5, 16.7 | 16.1, 16.8, 16.5 | 868, 838, 877 | 725, 693, 714 |
| Decoding and statements in jobs, commit 0654740, with the sample of overdue attempts | 18.1, 17.4, 23.1 | 18.8, 18.9, 20.5 | 527, 1,029, 3,221 | 413, 953, 1,791 |

Alternating runs at 1,000/s varied between 42 and 1,019 decisions/s with the machine's other load, and show nothing.

## What failed

- **The first version crashed on data of version 1.** The handover replaced the whole `Ledger`, and with it the locked mutex. Only the integration test executed such a block; now a unit test does too.
- **Exchanging the rows** of a table and its copy, instead of copying them back, moved 4 us from the loop to the job and added 5. The cost is the cache misses and not the bytes.
- **Deferred citations** append an endorsement to a buffer, and build the rows only for an evaluation. We expected a quarter less with slow judges. The misses moved to the buffer and the merge.
  It is the commit "Defer the citations of endorsements until they are read", which the next one removes.

## What remains

The rest of `Execute` is flat: evaluation 25%, building and hashing the entry 21%, admission 21%, forgetting the proposal 12%, installing the copies 9%.

Blocks did not shrink. In the recorded run, a compressed block had 438 bytes per attempt:

| Part | Bytes | Why it stays |
|---|---|---|
| The attempt | 195 | 128 are a signature and two digests |
| Statements | 120 | 49 are digests of rationales |
| Digests of statement groups; signatures of ballots | 56; 46 | They are paid per round, so they fall as the rate rises |

The leader sends that 63 times. Only [relayed or coded blocks](block-dissemination.md) could change this by much.
