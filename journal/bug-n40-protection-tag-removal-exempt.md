# Removing a protection tag was exempt

Found by a model that tested the connectors.

**Symptom.** It showed for `change-freeze`, `keep_forever` and similar tags, and for the replacement of a tagged resource.

**Cause.** The patterns saw no word boundary at `_` or a capital letter, and only updates were examined.

**Fix.** Tags are split into words. The check covers freezes, deletions, labels, tag blocks and tag resources. It remains a list of English words.

**Test.** `TestRemovalOfAProtectionTagOrOfItsResourceIsNeverExempt`.

**Cost.** More tags make a deletion escalate.
