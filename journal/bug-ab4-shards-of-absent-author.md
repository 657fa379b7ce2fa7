# AB4: the shards of an absent author's rationales were never repaired

Found by a model that tested the archive. Replacing four of seven hosts in turn lost all rationales of a fifth that was down.

**Cause.** Only the author supplied shards, and `history_complete` ignored `t` authors.

**Fix.** If the author supplies nothing for 2 s, a holder that has lost shards decodes each part from the other holders and derives its own. More than `f` holders must confirm the part. `history_complete` waits for that, which needs the answers of all but `t` validators.

**Test.** `TestShardsOfAnAbsentAuthorAreRepairedFromOtherHolders`.

**Cost.** A request to each peer per page and absent author. Any member can request the shards of another's rationales.
