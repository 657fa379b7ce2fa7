# V5-279: `explain` gave no warning for a commit that the offline gate refuses

Seen once by a model that tested the operators' tools, and confirmed in the code.

**Symptom.** After the upgrade, `explain` showed a waived commit of release 0.4 as usable, although the gate refuses it.

**Cause.** `explain` repeated only the gate's check of the expiry.

**Fix.** It calls `CheckExecutable`, which also covers a commit that is dated in the future.

**Test.** `TestCommitThatTheOfflineGateRefusesIsUnusable`. It was not run on real processes.
