# CH6: a link to a freeze calendar made rules escalate

**Found** by a model that tested the connectors' fixes.

**Symptom.** A group tag with such a URL, or with `change-freeze-exempt per CAB-1234`, escalated each rule.

**Cause.** Since the fix of CG1, a value was descriptive only if it had nothing but the phrase.

**Fix.** A URL that ends with the phrase, and an exemption with a ticket number, are descriptive too.

**Test.** `TestTagThatRefersToAFreezeCalendarBlocksNoRule`.

**Cost.** None.
