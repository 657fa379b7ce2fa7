# AE3: a successor that lost its object store did not repeat the handover

Found by a model that tested the fix of FA3. The store was erased during the copy. `member handover` succeeded, and the rationales that had been copied before were lost.

**Cause.** The repair of a lost store restored rationales only from shards, which did not exist yet. The holders confirmed the empty segments.

**Fix.** A loss restarts each handover whose shards are not confirmed. The confirmations count only after a later probe of the store.

**Test.** `TestHandoverIsRepeatedAfterTheSuccessorLosesItsObjectStore`.

**Cost.** One probe per handover.
