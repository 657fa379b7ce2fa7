# V5-191: the second replacement of one index never finished its handover

Found by a model that tested the fixes of this round. The fix of L6 caused it.

**Symptom.** After two replacements of one index, `member handover` waited for the first departed validator, which it had already released.

**Cause.** That validator becomes a peer again when its successor departs, and its report is kept per epoch.

**Fix.** The command waits only for the validators that the latest change removed. That change has itself waited for the earlier ones, unless it was forced or made with an earlier release.

That caused [V5-202](v5-202-forced-replacement-hides-departure.md), whose fix and tests replace it.
