# LB2: a mistyped `direction` evaded the check of approvals

Found by a model that tested the fixes of the ledger.

**Symptom.** Operators could approve port 22 from `0.0.0.0/0` if `direction` was `null`, a list or `"INGRESS"`.

**Cause.** The rule exempted whatever was not `'ingress'`, and CEL compares different types without an error.

**Fix.** Revision 3 exempts only `'egress'`. The other rules had the same kind of gap, and now refuse all protocols on a public range whatever the ports, a duration that is not positive, and actions or resources that are no nonempty list.

**Test.** `TestMissingOrMistypedMemberDoesNotEvadeARule`.

**Cost.** It needs the new policy revisions.
