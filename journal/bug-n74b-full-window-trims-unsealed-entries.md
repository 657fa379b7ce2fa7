# N74b: an overfull window trimmed unsealed entries

A lead of a model that tested the fix of N74, which a unit test confirmed.

**Cause.** The rule for an overfull window compared only heights, but a segment can end within the entries of its last block.

**Fix.** A partition counts as sealed only if a later block is sealed, or its last index is known to be.

**Test.** `TestFullWindowKeepsTheUnsealedEntriesOfASealedBlock`.

**Cost.** Such a partition waits for one more seal, which a full window requests.
