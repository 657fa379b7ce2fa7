# CE2: the plan that ends a change freeze was refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** Removing the tag `change-freeze` gave a refusal, which operators cannot approve.

**Cause.** Judges read the freeze in the old values, or in the new ones of the plan that begins it.

**Fix.** An update that changes no rule escalates if it begins or ends a freeze, and its reason says which.

**Test.** `TestUpdateThatOnlyBeginsOrEndsAChangeFreezeEscalates`. The case "old provider tag" of `TestRestrictionThatJudgesCannotSeeBlocksThePlan` required this bug; it now also adds a rule.

**Cost.** None.
