# L12: A caller approved its own change

**Found by** models that tested the gateway.

**Symptom.** The caller `ann` was forwarded under an approval by `ann` that had no `requester`, and under the standing approval of `user/ann`.

**Cause.** Validators see the requester only in an optional member of the record. The attestor knows it, but compared it only for standing approvals, and only with the exact names that the owner had chosen to list.

**Fix.** The attestor fails a query if an approving record's `approver` or `approver_identities` names the client or the caller. It compares the names with and without their first segments, so `user/ann` matches `oidc:ann`.
A standing approval needs `approver_identities` or `callers`, because no rule can relate `user/ann` to `github:1017`.

**Test.** `TestNobodyApprovesTheirOwnChange`, which fails without the fix.

**Cost.** Existing standing approvals need one more key. Two parties whose names differ only in the first segment cannot approve for each other.

**Not chosen.** Dropping the self-approval from the answer would let a standing approval apply in its place. Requiring `approver_identities` alone would not suffice: a list with only a group lets `ann` pass under `user/ann`.

**A regression of the first version:** [V5-167](v5-167-unrelated-caller-matches-approver.md).

**The repair of V5-167 reopened a part,** as a model that tested it found. It removed only one segment, so the caller `ann` passed under an approval by `arn:aws:iam::111122223333:user/ann`.
Now two names match if one, with or without its first segment, equals the last segments of the other. `TestNobodyApprovesTheirOwnChange` has that name, and fails without the change.
A short name thus matches every longer one that ends in it, which fails closed. Two names with different prefixes of several segments still need `approver_identities`.
