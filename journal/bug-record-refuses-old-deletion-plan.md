# `record` refused a deletion plan older than 24 hours

Found by a model that read the clients' fixes. `record` opened the workspace with the gate's check of its age, so the result of a late apply could not be logged.

**Fix.** `record` skips that check. **Test.** `claims.txtar`. **Cost.** None.
