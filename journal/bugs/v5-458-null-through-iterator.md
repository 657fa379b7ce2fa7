# V5-458: a secret selected a logged name through `each.value` and `merge`

Found by a model that tested the fixes of V5-451 and V5-455. It also wrote the repair, which no further model has tested.

**Symptom.** `merge({name = ...}, each.value.overrides).name` logged the default name if a secret had made `overrides` null.

**Cause.** The search for such conditions did not follow `each.value`. V5-455 had also narrowed a selector to the members that are read inside it.

**Fix.** A selector on an iterator covers every member that its argument reads, and the search follows a merged iterator into `for_each`.

**Test.** `TestSensitiveConditionThatReachesMergeThroughAnIteratorIsASelector`.

**Cost.** An argument with a selector fails if it also reads a sensitive member outside it.
