# V5-162: An outage of object stores after a shrink fills the disk for good

**Found** by a model that tested the first fix of L3, on real processes. Two validators filled a disk of three hot windows, and could not open their stores after the outage. Release 0.4 passed.

**Cause.** That fix kept each shard that a shrink had made irreplaceable until the validator's own upload, and let the validator follow the log meanwhile, without a bound.

**Fix.** The validator stops following the log once such shards fill its window, even if commits need it, and resumes after its own upload. The script then peaked at 1.10 windows.

**Test.** `TestValidatorKeepsAnUnarchivedShardThatAShrinkMakesIrreplaceable` now also checks the window and the return. That version was not run without the fix.

**Cost.** With `t` stores down right after a shrink, commits pause once those validators' windows are full.
