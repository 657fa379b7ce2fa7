# V6-9: open search results missed later events

Found by a model on real processes, in release 0.5.

**Symptom.** Results that stayed open showed no later label, redaction, withdrawal or restriction, and had no mark that they were outdated.

**Cause.** The search was the only view outside the page's polling loop.

**Fix.** It searches once, states the time, and then polls the marks of its rows in that loop, which also marks the view as outdated. Repeating the search would find later matches too, but can scan the whole log every 5 s.

**Test.** `TestOpenSearchResultsShowLaterEventsOrAreMarkedAsOutdated`.

Two smaller bugs of the page were fixed with it.

| ID | Symptom | Fix | Test |
|---|---|---|---|
| U2 | One long caller or client name cut off the resource and the votes of every row | Names have a bounded width, and their whole text as a tooltip | `TestLongCallerDisplacesNoColumn` |
| U3 | An escalation without votes showed no evidence beside the command that approves it | Each escalation shows the beginning of every item that no vote cites | `TestEscalationWithoutVotesShowsItsEvidence` |
