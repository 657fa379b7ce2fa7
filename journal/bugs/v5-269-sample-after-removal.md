# V5-269: after one removal of a validator, a domain refused the votes of its sample

**Found** by a model that tested the operators' tools. It is a regression of the fix of [V4-50](v4-50-votes-differ-from-sample.md), and was never released.

**How it showed.** Of two removals in a row, each with `--votes`, the second failed with `has no sampled observation`.

**Cause.** `apply` compares the file with the logged sample, and a sample had only observations of exactly the current committee.

**Fix.** If that committee has none, and validators have only left since the latest draw, the sample is that of the draw's committee. The comparison still covers every vote of the remaining validators.

**Test.** `TestSampleOutlastsTheRemovalOfAValidator`.

**Cost.** None. A new validator or judge has no votes in the sample, and still needs other votes or a new observation.
