# FC2: a freeze tag that began with a URL let a rule pass

Found by a model that tested the fix of CH6, which caused it.

**Symptom.** A group had the tag `https://tickets.example.com/CHG-12 - under change freeze (runbook)`, and a new rule committed.

**Cause.** The pattern for a link to a calendar or runbook also matched the text after the link.

**Fix.** It applies only to a value without whitespace, so this tag escalates.

**Test.** `TestTagThatRefersToAFreezeCalendarBlocksNoRule`.

**Cost.** A link with further words escalates.
