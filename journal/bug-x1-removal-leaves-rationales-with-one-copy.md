# X1: after a removal, rationales kept only one copy

**Found** by a model that tested the fix of P1.

**Symptom.** After the removal of one of eight validators, one lost disk or one more removal lost rationales.

**Cause.** The copiers resumed from their saved segments although their peers had changed.

**Fix.** The saved progress names both peers. A copier whose peer has another name begins again.

**Test.** `TestRationalesAreCopiedAgainOnlyFromANewAdjacentValidator`.

**Cost.** After a membership change, the adjacent validators read all retained rationales of their new peers, and can store a third copy. `ArchiveProgress` has two more fields. `member handover` does not wait for the copies.
