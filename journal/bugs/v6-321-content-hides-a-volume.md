# V6-321: an emergency authorization covered a write of a volume

Found by a model in the [trial of the runbooks](../measurements/trial-of-the-runbooks.md).

**Symptom.** A gate passed a signed `kubernetes.update` of `kubernetes/p/_/persistentvolumes/x` whose content stated the kind NetworkPolicy.
Once that action was declared, it also passed one that set the volume's reclaim policy to `Delete`.

**Cause.** The check read only the content's `kind` and `kubernetes.affects`. The webhook computes both, but the author of a proposal file chooses them.

**Fix.** If the resource has the webhook's form, its type must match the kind, and no write of a PersistentVolume is covered.
A file can still misname both its resource and its content, because a gate does not see what is applied.

**Test.** `TestKubernetesContentCannotHideTheTypeOfItsResource`.
