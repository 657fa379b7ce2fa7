# Taking execution out of the round

## Problem

A block carries its parent's checkpoint, and release 0.5 executed a block only once it was certified. On 64 VMs at 2,000 proposals/s, a round took 20.6 ms:

| ms | Step |
|---|---|
| 16.0 | From the proposal until the ballot that completes a quorum |
| 1.7 | The leader verifies the last votes and finalizes the parent |
| 2.9 | It executes the block, waits for stragglers and builds the next one |

The median follower finalized for 1.3 ms and executed for 2.3 ms, and only then started its syncs, which took 3.7 ms. The host at the 90th percentile needed 2.0, 3.9 and 14.8 ms.
The prototype executes each block on arrival, and its round takes 11 ms. The plan was to do the same, with an undo log for two blocks.

## Options

| Option | What leaves the round | Cost |
|---|---|---|
| Every validator executes on arrival, with an undo log | The execution everywhere. The finalization stays, at the leader too | The ledger is never at the finalized block again. About 100 call sites read it, and every handler of a finalized block relies on that state. Each write of the ledger needs an inverse. Each crash of a leader undoes a block at most validators. Not built |
| The same, with a replay instead of the log | The same | Each crash of a leader makes most validators execute up to 4 s of blocks again, during the change of the term. Not built |
| Every validator executes on arrival, on a second ledger | The execution everywhere, and the leader's finalization | By the profile, 9% more CPU time on hosts that lack it, and a second state in each process. Not built |
| **The leader does that, and a follower executes while it syncs** | The leader's execution and finalization. A follower's execution, up to the time of its sync | One more execution per block in the whole cluster |

The figures decided it. A follower's execution is shorter than its sync, at the median and at the 90th percentile, so an earlier execution could not send its vote sooner.
Only the leader has nothing to overlap its execution with, and its blocks are never invalid.

The copy's rollback is to drop it, so it cannot miss a field of the ledger. The leader also compares the copy's checkpoint with its ledger before it votes, so a fault of the copy can cost a term, but no wrong signature.
No validator executes an uncertified block on the ledger that it reads, and a dead leader causes no more rollbacks than before.

## Details

- **The copy starts in round 16.** A restore and a replay would otherwise compete with the first rounds of the term.
- **It is replaced every minute.** After an hour at 2,000 commits/s the state has 286 to 546 MB, nearly all in immutable parts of the snapshot. A fresh copy shares them.
- **Its job starts after the leader's own execution of the parent**, and uses the same decoded block. By then the proposal has had about 3 ms of the leader's cores for its 63 sends.
- **The finalization still precedes a follower's sync.** It releases the verdicts, and a dissent must be on disk before its ballot leaves. A sync that started earlier would delay each rejection by a block.
- **A follower yields between the finalization and the execution.** If the certificate went ahead, a proposal that has arrived meanwhile then starts its sync first.

## Not built: a sync of unverified bytes

The plan also had a block's bytes synced while its certificate is verified. But the vote needs the safety file too, which must not hold an unverified certificate, and whose sync takes about as long as the log's.
The vote would thus still wait for the verification and one sync. Under load the certificate also arrives ahead of the proposal, so the verification is over by then: accepting a proposal took 0.1 ms on the median VM.
Recovery therefore still finds only verified certificates. It can find a block with a wrong checkpoint, which it never trusted without a certificate.
