# V5-61: Another Unicode spelling, or the webhook's name of a namespace, evaded a restriction

**Found by** a model that tested the gateway.

**Symptom.** A file in a restricted directory was overwritten when the caller decomposed an umlaut in its path. The deletion of a restricted namespace could be approved.

**Cause.** Restrictions compare bytes, and the file server resolves both Unicode forms. The review of a namespace has its own name as the namespace, so the webhook logged `prod/finance/namespaces/finance`, whereas the attestor and the manual use `prod/_/namespaces/finance`.

**Fix.** The gateway refuses a resource that is not in normalization form C, and such a restriction cannot be drafted. The webhook and the attestor name objects with one function. A change of a namespace still affects its old name, so restrictions in force keep their effect.

**Tests.** `TestDecomposedResourceIsInvalid`, `TestRestrictionOfADecomposedNameCannotBeDrafted` and `TestRestrictionCoversEachRequestThatAffectsItsObject`.

**Cost.** A decomposed name cannot be used through the gateway, and a restriction in force with such a name must be placed again. Scopes and standing approvals of namespaces need the new name.

**Not chosen.** The ledger cannot normalize, because Unicode tables differ between builds. Other aliases, such as case, are known only to the upstream server.
