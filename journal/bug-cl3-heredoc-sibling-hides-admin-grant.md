# CL3: a heredoc in the other branch of a known condition hid `iam:*`

**Found** by a model that tested the fixes of the connectors. It is a regression from the last fix of [CD2](bug-cd2-postponed-document-hides-grant.md).

**Symptom.** Operators could approve an unseen `iam:*` in a partly unknown `jsonencode`, if a conditional or `tomap` also had a partly unknown heredoc. A second `jsonencode` already had that effect.

**Cause.** An unknown policy carries its statements in a mark. Those expressions merge the marks of their operands, and `findEncodedValue` required exactly one.

**Fix.** The policy's unknown ID and its mark share a serial number, which selects the mark.

**Test.** `TestOnlyTheSelectedUnknownPolicyIsJudged`.

**Cost.** As in CD2, the selected policy's known statements need evidence, and a permanent one is refused.
