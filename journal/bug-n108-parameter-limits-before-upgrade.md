# N108: parameter limits were skipped until the upgrade was signed

Found by a model that tested membership changes.

**Symptom.** On a log of version 1, `governance apply` set a leader timeout of an hour and 1,000 attempts per change.

**Cause.** Stored configurations of version 1 are exempt from the limits of version 2, and new ones used the same check.

**Fix.** Drafts and the ingress apply the limits to any change of the parameters. Stored configurations and actions stay valid.

**Test.** `TestParameterLimitsApplyToDraftsBeforeTheUpgrade`.

**Cost.** Before the upgrade, a change of one parameter must also bring the others within their limits.

**The original script** starts directories that f8f4870 prepared but never ran. They equal those of [reinstalled founders](bug-n3-reinstalled-founders-fork.md), so they wait for a first-start marker. If f8f4870 runs the log first, the script passes, and fails on d22e779:

```diff
     cluster.create_deployment(4, binary=DECLOG_V1)
+    cluster.start_nodes(*cluster.members)
+    cluster.submit_proposal()
+    cluster.stop_nodes(*cluster.members)
     cluster.binary = DECLOG
```
