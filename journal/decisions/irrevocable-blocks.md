# Verdicts leave one round before finality

Release 0.5 [removed this](../bugs/l26-uncounted-draw.md), because lost disks could revoke such a block.

## Problem

[Releasing verdicts at finalization](verdict-release.md) made a decision with instant judges take five blocks instead of three. The step trace showed that 99% of the verdicts were ready and waiting under a light load.

The invariant needs less than finality. It needs the ledger to count the attempt for certain, and like every promise about judges it tolerates `f` liars (5), not `t` (21).

## Options

| Option | Rounds saved | Why not |
|---|---|---|
| Announce the finalizing certificate, and wait for a separate ballot (reasoned) | Only the idle part of a block interval | Rounds between machines and regions have no idle part. 64 more signature checks per validator and round |
| Every validator tells every other that it has locked the block. 27 such notices make it certain (reasoned) | 1 across regions | 4,032 messages per round, about half of a round's CPU time. No gain on one machine |
| Threshold encryption of verdicts (reasoned) | 1 or 2 | Keys for each epoch. For two rounds, ballots in blocks become ciphertext, which changes the archive, full certificates and both verifiers |
| **48 votes, and a term change that must repeat the payload** | 1 everywhere | Chosen. Five more signatures per proposal, and no new message in a working term |

`docs/internals/protocol.md` of release 0.4 has the rules and the argument. They are the fast path of Fast Byzantine Paxos, used only for the count of draws.
For finality that path needs 63 of 64 votes, which is why earlier entries rejected it. With `f` in place of `t` it needs 48, and the leader already waits for 59.

**The second round is not won back.** A verdict that leaves with the vote on its own block precedes any knowledge of other votes, so only encryption could protect it.

## Details that took thought

- The threshold for a required payload is `t+1`, although a lower one would allow fewer votes. With less, liars could require a payload that nobody has, and stop the log.
- A digest in the safety file alone could require a payload that every restored disk has lost. The first version therefore used only the stored blocks; see [lost disks](#lost-disks).
- The repeating proposal omits the payload, and a fetch outlasts its term. Otherwise a block of 3 MB that ended one term on slow links would end every later one.
- A term's first block cannot be irrevocable, because its certificate does not finalize its parent. It is also not charged to the quotas, because its leader may not have chosen it.
- The further votes are a separate field. In the certificate they would add 480 bytes to every receipt. The ballots in the next payload hold the same votes, but they are verified only during the sync, which a rationale must precede.

## Gain, by itself

| | Before | After |
|---|---|---|
| Simulator, 16 validators, one region: p50; p99 | 128; 139 ms | 108; 119 ms |
| The same, three regions 80 ms apart | 521-526; 620-652 ms | 444; 558 ms |
| The same, judges of 0.3 to 0.6 s | 921-931; 1,040-1,055 ms | 923; 1,033 ms |
| 64 processes on 32 cores at 20/s, with the pacer: p50 of three runs | 571, 566, 545 ms | 468, 470, 454 ms |

The simulator's figures before are those of the earlier entry, for seeds 1 to 3. Those after are of seed 0.

## Cost

- **The bound for draws is now `f`, where finality gave `t`.** Liars plus voters that lose their data directory between their vote and the next term may number `t`. Beyond that, a leader that loses its term at that moment can obtain an uncounted draw for that block's attempts.
  The restore matrix of the consensus package shows such revocations when half of the data directories are rolled back. Ordering keeps its bound of `t`.
- With more than 16 validators down or slow, verdicts wait for finality as before.
- A replica that alone had the certificate of a repeated block rolls back, as it did when that block was orphaned.
- Five simulator tests orphaned a block that all validators had seen, which no leader can do any more. They now remove the pending payloads from the timeouts.
- About 290 lines are added, without tests and generated code.

## Lost disks

A second model checked the argument against the code. It holds with `f` liars, restarts, rollbacks of the ledger and epoch changes: execution reads neither the term nor the round of a block.
But the 48 votes have no slack, so a lost data directory counted toward `f`. With `f` = 0, as below 12 validators, nothing was promised after one lost disk.
`TestIrrevocablePayloadSurvivesLostDisks` revoked a block with 7 honest validators, two lost disks and a crashed leader. Release at finality had tolerated any number of lost disks.

| Option | Why not |
|---|---|
| More votes (reasoned) | Each tolerated disk costs one more prompt voter. 4 validators would need all |
| A replica adopts the payload that more than `f` announcements name (reasoned) | A certificate could consist of adopters alone, from which no leader can fetch the payload |
| Require the most frequent payload with more than `f` holders (reasoned) | `f+1` liars could stop the log at any time, and one lost disk beside an equivocating leader gives a tie |
| **The safety file has the digest, and a timeout states a loss** | Chosen. `t+1` names keep the payload unique, and `f+1` holders keep it available |

It adds 34 bytes to the safety state, 1 byte per signer to a timeout certificate, and no message or wait. Each half has a mutant.

The promise stays weaker than at finality in three cases. More than `f` validators lie; liars and lost disks exceed `t`; or the leader equivocates, and liars plus voters without both block and safety file exceed `f`.
Each needs the faults between a block's votes and the next term, and costs an uncounted draw for that block's attempts, never an entry.
