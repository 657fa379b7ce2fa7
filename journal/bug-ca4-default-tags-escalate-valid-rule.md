# CA4: ordinary default tags made a valid rule escalate

**Found** by a model that tested the connectors.

**Symptom.** "The tags are unknown", if the default tags were empty or the rule repeated them. A regression of Y1.

**Cause.** The mapping took tags that may be sensitive for tags that may be unknown.

**Fix.** The sources prove tags known if they consist of constants, root variables, locals and pure functions.

**Test.** `TestKnownDefaultTagsThatAResourceRepeatsCommit`.

**No fix exists for the remainder.** The JSON of `var.tags` equals that of a `merge` with a freeze and `timestamp()`, so it still escalates, and the reason says why. Committing it would reopen Y1.

**Cost.** None.
