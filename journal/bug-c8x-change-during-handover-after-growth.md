# C8x: a change was accepted although an added validator had never started

Found by a model that tested the fixes of consensus and membership. `member handover` failed, but the next change needed no `--force`.

**Cause.** The fix of N104 covered only validators that took over an index.

**Fix.** It covers every validator that joined in the current epoch. A change that removes that validator is still permitted.

**Test.** `TestChangeWaitsForAnAddedValidator`.

**Cost.** The remainder of [C5x](bug-c5x-stopped-successor-blocks-changes.md) applies to added validators too.
