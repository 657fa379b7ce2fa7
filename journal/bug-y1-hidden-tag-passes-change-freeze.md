# Y1: a hidden tag let a change pass a change freeze

**Found** by a model that tested the fix of T5.

**Symptom.** A rule with the default tag `Status = "change-freeze"` committed and passed the gate. Operators could approve a deletion without seeing its tag `legal-hold`.

**Cause.** Values were hidden after the mapping, and nothing checked what they said. The fix of T5 hid most default tags. A sensitive mark, a copy of a sensitive text, a URL with a query and a long text had the same effect.
Conversely, `LegalHold = "false"` read as a hold once its value was hidden.

**Fix.** The mapping compares the actual values with the shown ones. Each command fails if only the actual ones assert the restriction of the change's domain, or if a sensitive value keeps a restricted change from the judges.
Any other hidden tag or description that may protect the resource makes it escalate. A hidden default tag that negates a restriction asserts none.
One unknown tag, such as `timestamp()`, made all of `tags_all` unknown or removed the default tags from it, and hid a freeze too. That now escalates unless the default tags are constant and harmless. The JSON alone does not show a `dynamic "default_tags"` block, so there a resource without default tags escalates if another resource of the plan or state has some, unless its provider has a static block, which excludes a second one.
Escalating without that condition was tried and undone: it took every rule without tags from the judges, which is worse than what remains.
Showing the literal members of the tags would have covered neither locals nor the old state.

**Tests.** `TestRestrictionThatJudgesCannotSeeBlocksThePlan`, `TestHiddenTagEscalatesOnlyIfItMayProtectTheResource`, `TestProviderTagThatNegatesARestrictionAssertsNone`, `TestAbsentDefaultTagsWithJSONAloneEscalate`, `TestUnknownTagsEscalateIfTheyCanHideAProtectionTag`.

**No fix exists for the remainder.** With the JSON alone, a freeze is missed in a dynamic block that has an unknown tag and was never applied. With OpenTofu 1.11.5, that JSON equals a plain rule's in all but its timestamp, and the plain rule has to commit. `TestFirstDynamicDefaultTagsEscalateWithJSONAlone` is expected to fail.

**Cost.** With the JSON alone, a provider needs `default_tags {}` if another has default tags. The failure leaves no entry, and follows the shipped policies even if the log has others. A harmless hidden tag such as `Retention = "30d"` needs operators. Both checks use lists of English words.
