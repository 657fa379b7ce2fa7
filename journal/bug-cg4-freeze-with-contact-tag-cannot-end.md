# CG4: a freeze could not end while another tag mentioned it

**Found** by a model that tested the connectors' fixes.

**Symptom.** Removing `change-freeze` was refused if `change-freeze-contact` remained, as was extending `change-freeze-until`.

**Cause.** The fix of CE2 compared only whether any value asserted a freeze.

**Fix.** An update that changes no rule also escalates if the set of tags that assert a freeze changes.

**Test.** `TestUpdateOfAFreezeTagEscalatesIfAnotherMentionRemains`.

**Cost.** None.
