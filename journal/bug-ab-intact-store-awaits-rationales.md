# The fix of P1 kept a validator with an intact object store incomplete

Found by a model that reran earlier reproductions. Of four validators, one was down and another's object store was down. A third, with an empty data directory, never reported `history_complete`.

**Cause.** Without its progress it restores and collects all rationales again, which needs all but `t` validators' stores.

**Fix.** If it has found no object missing since its start, `history_complete` does not await that work while it is stalled. The work continues.

**Test.** `TestOnlyALostObjectStoreAwaitsRationalesFromMoreThanTUnavailablePeers`.

**Cost.** Recognizing the stall takes 10 s. With more than `t` such faults, a validator that restarts after rebuilding its objects reports `history_complete` before it has its rationales.
