# CA3: the value of a sensitive output entered the log

**Found** by a model that tested the connectors.

**Symptom.** A resource's `path` was logged although an output marked the same text as sensitive.

**Cause.** The mapping collected the marks of resources and variables only.

**Fix.** A scalar output counts like any sensitive value. Descriptions also withhold the members of a collection, unless it is a whole resource.

**Test.** `TestValueOfASensitiveOutputIsHidden`.

**Open.** Such a member still appears in a rule, grant or deletion, or inside a longer text. One password marks all its siblings, so hiding those would take ordinary changes from the judges, as in CA5.

**Cost.** A rule, grant or deletion that contains a sensitive scalar output escalates.
