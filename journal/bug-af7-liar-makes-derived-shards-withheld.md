# AF7: one liar made holders withhold the rationale shards that they derived

Found by a model that tested the archive. After a redaction, the holders lost their object stores in turn while an author was absent. The author then could not restore its rationales.

**Cause.** A derived shard took the lowest `redactions_end_index` among the holders. With a liar's 0 it seemed to predate the redaction, so it was never served.

**Fix.** It takes the `f+1`-th highest value, or the holder's own if that is higher, so a correct holder has reached it. While some holder reports a higher value, the request waits for more answers.

**Test.** `TestLiarCannotChangeTheRedactionsEndOfDerivedShards`.

**Cost.** If holders disagree and one is silent, the repair of a page takes a second longer. A liar could already cause that delay.
