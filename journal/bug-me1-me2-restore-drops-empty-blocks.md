# ME1, ME2: a restore dropped certified empty blocks

Found by a model that tested the watermarks. d22e779 has both, except for the exit.

- **ME1.** A quorum continued from snapshots of an idle log. When the intact fourth validator returned, its certificates had later views, so the quorum exited or stalled for good.
- **ME2.** A cluster continued from such snapshots, committed an entry, and was restored from later snapshots of the first chain. Their empty blocks reached the entry's watermark, and its index was reused.

**Cause.** Only votes on entries raised the watermark. A restore with all entries therefore signed heights and views a second time, against C4, and neither ordered the two chains.

**Fix.** Every vote waits for the local watermark, which now holds the views of the last vote and of the last vote on entries.

- Recovery must reach the vote on entries, so the second restore of ME2 is refused.
- If it lacks only later votes, it waits for all validators. The quorum of ME1 thus catches up from the fourth.
- If none has those blocks, the replica votes again only after the term of its last vote. Any new certificate shares an honest signer with each dropped one, so it has a later view.

**Failed.** Refusing every restore that lacks a vote. That is simpler, but a backup of a stopped cluster became useless at the next start, which `TestBackupAndRestore` showed (O27).

**Limit.** Votes from before the upgrade have no recorded view. A validator that is later restored from the dropped chain still needs an empty data directory.

**Tests.** `TestRestoredQuorumWaitsForVotesWithoutEntries` and `TestBackupOfDroppedEmptyBlocksIsRefusedAfterAnEntry`.

**Cost.** Such a restore needs an answer of every validator, then 3.5 s and one change of the term for each dropped term. A liar can therefore block it.
Rounds without entries take a second `fdatasync`, and the local record grows from 12 to 76 bytes.
With `declog bench --validators 4` at 5 and 200 proposals per second on a busy machine, the median latency stayed at 79 and 97 ms. Slow disks were not measured.
