# V5-471: A forced finalization ended the hold on a namespace's claims

**Found by** a model that read the code, and reproduced by another with kube-apiserver.

**Symptom.** A namespace with a legal hold was deleted, and the webhook refused the deletion of its claim. After the namespace's finalizers were removed, which is the usual way to end a stuck deletion, the same deletion committed.

**Cause.** The claim outlived the namespace and its labels. The attestor reported no hold for an absent namespace, or for a new one of that name.

**Fix.** If a claim exists, and its namespace is absent or was created after it, the attestor reports an unknown hold. A hold key with the value `false` on the new namespace ends that. It needs the same permission as removing the hold.
A volume whose claim is gone is not affected, so the ordinary deletion of a namespace still finishes.

**Tests.** `TestClaimThatOutlivesItsNamespaceIsHeldUntilANewNamespaceDeclaresNoHold`, and `testForcedFinalizationOfANamespace` with real processes. Both fail without the fix.

**Cost.** The claims of a namespace that had no hold need that label too after a forced finalization. So can a claim that is created right after its namespace, through an API server whose clock is behind.

**Not covered.** Creation times have whole seconds, so a namespace that is replaced within the second of the claim's creation counts as the original.

**Not chosen.** A webhook on `namespaces/finalize` would make the deletion of every namespace depend on the gateway, and would miss the claims that are orphans already.
