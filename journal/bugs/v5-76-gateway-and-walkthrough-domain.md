# V5-76: The gateway cannot use the walkthrough's domain

**Found** by a model that tested the manual.

**Cause.** The example policy's `match` did not admit the member that a gateway adds to a change.

**State.** Fixed with the example's revision for [V5-38](v5-38-approvals-without-single-use.md). The script on real processes passes.
