# CA5: a plain SSM parameter made unrelated changes escalate

**Found** by a model that tested the connectors.

**Symptom.** With a parameter whose value is `production`, each grant or deletion with that word became `terraform.unmapped`.

**Cause.** The provider marks the value of every parameter, and a marked text is hidden everywhere.

**Fix.** The mark of a managed parameter of type `String` or `StringList` hides only that value. A data source is the origin of its value, so its mark still counts.

**Test.** `TestPlainParameterHidesNoOtherResource`.

**Cost.** An unmarked copy of such a value can be logged.
