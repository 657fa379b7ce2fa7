# V5-273: An owner's approval covered a grant to herself

**Found by** a model that tested the clients and connectors.

**Symptom.** Under the standing approval of `arn:aws:iam::111122223333:user/ann`, another client's grant to `user/ann` committed.

**Cause.** The fix of [L12](l12-caller-approves-own-change.md) matched the names of one party across systems only for the requester. The principal had only the validators' exact comparison. The manual excludes both alike, so this is a bug.

**Fix.** The attestor applies the same comparison to the principal of a grant, and to the users and groups of a Kubernetes binding. A standing approval then does not apply, and another approval fails the query.

**Test.** `TestNobodyApprovesAGrantToThemselves`.

**Cost.** `user/deploy` cannot approve a grant to `role/deploy`, because the first segment may differ between systems.
