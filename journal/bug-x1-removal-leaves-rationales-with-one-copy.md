# X1: after a removal, rationales kept only one copy

**Found** by a model that tested the fix of P1.

**Symptom.** After the removal of one of eight validators, one lost disk or one more removal lost rationales.

**Cause.** The copiers resumed from their saved segments although their peers had changed.

**Fix.** [Erasure coding](bug-p1-rationales-have-one-copy.md) has replaced the copies. A validator whose index changes collects its shards again.

**Test.** `TestRationalesSurviveTheRemovalOfALostValidatorAndTheLossOfItsSuccessor`.

**Cost.** That of P1.
