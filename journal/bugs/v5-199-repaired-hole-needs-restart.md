# V5-199: Intact blocks above a repaired hole are ignored until another restart

**Found** by a model that tested damaged disks.

**How it showed.** With more than `t` damaged disks, a validator stayed unready after its missing block was repaired. Release 0.4 does the same.

**Cause.** The replay drops a stored block whose parent is missing, and nothing replayed it later. That is harmless only if a peer can serve it, and here each peer that had it had dropped it too.

**Fix.** The replica keeps the headers of those blocks. Once consensus has a block's parent, it reads the block again and continues the replay, with at most 32 blocks per tick.

**Test.** `TestBlocksAboveARepairedHoleAreReplayedWithoutARestart`. **Cost.** Those reads run on the loop, as they do at a start.
