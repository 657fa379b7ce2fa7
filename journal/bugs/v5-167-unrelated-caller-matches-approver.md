# V5-167: An unrelated caller matched the approver

**Found by** a model that tested the fix of [L12](l12-caller-approves-own-change.md), of which it is a regression.

**Symptom.** An owner's GitHub pipeline matched every other pipeline of the branch `main`, which was then refused.

**Cause.** Names were compared by their last segments.

**Fix.** They are compared whole, and without their first segments. That was too narrow; [L12](l12-caller-approves-own-change.md) has the final rule.

**Test.** `TestNobodyApprovesTheirOwnChange`.
