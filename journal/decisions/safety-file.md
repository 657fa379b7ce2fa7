# The safety file replaces the local watermark

## The problem

About 25 open bugs concerned start-up recovery, among them most of the known forks. Each fix had caused another: the fix of MJ1 caused MK3, and that of MK1 caused FE3 and FE4.
A model's review traced them to two decisions.

- The watermark held numbers about votes. A validator could not prove those to a peer, or resume from them. So an uncertified vote could end the log (MF6, MG3, MG5), and a recorded term helped nobody (MG2).
- It omitted votes on empty blocks, so that an idle backup stayed valid. A restored cluster therefore signed views twice, and had two chains (ME2, MK4).

Six record states, four encodings, five marker paths and rules for dropped terms and log sizes compensated for that.

## The decision

Sync the whole voting state to a file outside the data directory before each vote. A lost or old data directory is then no fault for consensus, and the ordinary safety argument applies.
[protocol.md](../../docs/internals/protocol.md#start-up-recovery) has the table of `decideRecovery` and the bound. The rules for a lost record stay.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A slot does not decode | Each sector has a sequence number and a checksum, so an interrupted write differs from damage | One checksum per slot, with the data directory as the judge. Old data would confirm the older slot after damage to the newer one. Treating each such file as absent would let one power loss remove many witnesses. Writing both slots in turn takes two syncs |
| A proposal | It leaves while the leader's sync runs | Waiting adds a serial sync to each round. Recovery already skips the view, and a second proposal in a view is no worse than a lying leader |
| The first file | `keygen` and `init` write an empty file that is named after the key, and the first start replaces it | A file that names its log, because a key precedes genesis. A mandatory `format`, because it would enter the script that also reinstalls a host. The blank file is the last remnant of the markers: one name, in at most two directories |
| Data of 0.1 and 0.2 | `format --from-data`, which `dev` runs itself | Inference from the ownerless record, which was ME4, FE3, FE4, MJ3, MF3 and MK3 |
| When to fence old binaries | Before the first signature | At the first start, because one start with a wrong data directory would then destroy the record that the conversion needs |
| A corrupt file | Absent | A state of its own, with a second record for epochs. It helped only while exactly `t` others were stopped |
| The history is lost | Wait, and name the block | An exit, which needed to know that no later member exists (MK2) |

## What failed, and wrong guesses

- `format --from-data` first checked only the certificates in the data. Following the manual on real processes showed that a start on an old backup copies the safety file's certificates into it.
  The command then succeeded, and the log still waited. It now also requires the block.
- The log-size rule did not go entirely. Formatting all validators from an idle backup drops empty blocks, and a later backup of those has later views than the log.
  Two comparisons with the file's own certificate refuse such data, unless it ends at about the height of that certificate. That override is a rollback of all safety files, so it is outside the bound.
- Any copy of a blank file was valid at first. A model that followed `deployment.md` backed up `/etc/declog` before the first start, and restored it on three of four hosts while the fourth was stopped. They began a second history from genesis within 6 s.
  The name of a file from `keygen` or `format` now includes a digest of its inode number and birth time, which a rename or `chown` keeps and a copy does not. The inode number alone is weaker, because ext4 reuses it. A copied key now needs `format`.
  The files of `init` must be copied to their hosts, so they stay valid as copies. It therefore writes them only for a simulation log.
- The comparison with the file's certificate skipped blocks that were stored but not yet executed. It now requires the block that the certificate finalizes, or waits for the execution.
  Data of dropped blocks still passes while the file's certificate has no checkpoint with a new entry, or is the first of its term and ahead of the data's last finalized block.
- The manual told operators to empty the data directory of each validator that they had not formatted. With 27 of 64 formatted, as few as 6 of an entry's 43 holders could remain, and its evidence needs 22.
- The review expected to save about 500 lines. The product lost 1,555 and gained 1,539, because the command, the conversion and the slots are new. Tests lost 1,704 lines and gained 1,390. The gain is in states.

## The remaining forks

| Bug | Cause | Change | Rejected | Cost |
|---|---|---|---|---|
| ME2, MK4 | `format --from-data` overrode an intact safety file if only empty blocks were missing | It never changes an intact file, and refuses data that lacks one of its blocks | A jump of the term at each format orders the two chains. But two formats of one backup jump alike, and a replica with an empty disk still finalizes the dropped chain (MK4) | The backup of an idle cluster that has run since needs a successor log |
| MD4 | A replica compared only certificates of later views, and nobody sent it earlier ones | A repeated block request carries the certificate that finalizes the requester's root. Both sides report the conflict while their own chain is stopped | A halt, with which a liar that kept old certificates could end a working log | One certificate in a repeated request |
| V4-14 | A copy of the blank file of `init` was valid | One kind of blank file. In a simulation log, a copy counts only once all validators have replied without a block | Requiring `format` on each host, which breaks scripts for release 0.3 | A first start from copies with an absent founder needs `format` |
| C2x, MB1 | One damaged sector made the file absent | The file holds each sector twice, under one `fdatasync` | A recovery rule for damaged files, which caused the forks MC1 and Y2 | A second write of the same size |

If all safety files are lost too, an old backup has the same bytes as current data. That is the limit of rolled-back machines.
A holder that has deleted the block at the requester's height reports nothing. The requester then needs its snapshot, and exits if that lacks one of its entries.

## Evidence

- `TestEveryRestoreContinuesTheHistoryOrSignsNothing` runs the consensus core on every multiset of hosts whose data and safety file are current, old or absent, or that are stopped, with at most `t` rolled back.
  It predicts the result of each. The full simulator runs those without stopped hosts for 4 validators, and a sample for 7.

  | Validators, `f` | Continue the history | Sign no block |
  |---|---|---|
  | 4, 0 | 279 | 291 |
  | 4, 1 | 192 | 378 |
  | 7, 1 | 4,736 | 4,504 |

- Every simulated node now has a safety file. Before, only directed tests had a local watermark. Random faults tear, corrupt, erase and roll it back.
- The released binary of 0.3, started on its own last backup after a conversion, signed nothing and exited.

## Cost

**Latency.** Each vote has a second sync of 0.5 to 13 KB, in parallel with the block's. Before, only votes on entries had one, after the block's.
`declog bench --validators 4 --rate 200 --duration 10s` ran alternately on four cores of a busy machine. These are its last 5 s:

| | p50 in ms | p99 in ms |
|---|---|---|
| Watermark | 101, 104, 101 | 382, 499, 306 |
| Safety file | 103, 104, 107 | 537, 508, 737 |

In the first 5 s, p99 was 371, 134 and 159 ms before, and 140, 141 and 134 ms after. So these runs cannot resolve a difference in the tail. Slow disks were not measured.
With 120 times slower simulated CPUs, the goodput in a flood fell from a mean of 33.6 to 33.1 decisions a second over eight seeds, because the simulator now includes the write.

**Upgrade.** With 4 validators that share a watermark directory, a commit followed 0.4 s after their start on data of a killed 0.3.
With 64 validators on four cores, killed under load, all converted, and the commit of a new proposal took 16.5, 11.3, 9.3 and 8.6 s. So two of four runs missed the 10 s.
Restarts of 0.3 itself, alternating with the last three, took 11.1, 13.4 and 10.2 s. Both releases needed about 5 s until a quorum had recovered. Separate machines were not measured.

**Availability.**

- A validator with a corrupt file waits while `t` others are stopped, as a reinstalled one always did. Before, it waited only if `f` = `t`.
- A validator with a lost data directory signs no timeout until it has fetched the blocks of its file's certificate.
- A start rewrites the file, so it needs free space in the watermark directory.

## A fork without blocks to compare

The fix of MD4 compared block IDs, so a holder that had deleted its old blocks reported nothing. We had assumed that the others then exit at its snapshot.
That needs a consistency proof from old hashes. A long log has those only in the archive, which the rollback has destroyed.

| Option | Why not |
|---|---|
| The holder compares the others' checkpoint with its log (reasoned) | Needs the same hashes |
| The others tell the holder before they exit (reasoned) | Without the proof they never exit |
| **Count the recovered validators that deny a vote in the highest certified view** | Chosen. A quorum has voted in it, so `N - quorum + f + 1` denials include an honest signer that has recovered without its vote |

A validator that lacks blocks broadcasts about 10 bytes per leader timeout. The change adds 35 lines and no wait.
Validators that have not recovered do not count, because they may be restored ones that are about to catch up with the first history.
If the holder has also changed the epoch, the others restart in that epoch and no longer know their votes. Without the hashes they then sign nothing, and log that a second history is one of two possible causes.

## Forks across epochs

Three cases remained, and each is now reported on both sides.

| Case | Change | Rejected |
|---|---|---|
| Only the first history has changed the epoch | A validator that refuses a snapshot, for a proven fork or after 5 s without a proof, tells its peers. More than `f` such refusals appear in the log, and in the cause of a stall | Stopping at refusals, with which validators of a dropped history could end a working log |
| Both have changed the epoch | The delivery of epochs compares the IDs of the epochs' last blocks, and sends the first proof that differs. Each connected peer gets one delivery too | Sending only the last proof, which the other side cannot verify if the committees diverged earlier |
| Retention has deleted the indexes of all own entries | The snapshot replaces them without a proof only if the own ledger time is older than the retention period. A second history begins after the rollback, so it is younger | Counting the peers that offer the snapshot: one holder and one validator that joined later are `t+1` of 4. Always refusing, which makes an operator empty the disk of each validator that was absent for that long |

What remains is a second history whose every block is older than the retention period. Its entries were due for deletion, and the first history has no hash left to compare them with.
