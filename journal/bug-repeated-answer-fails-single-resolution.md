# A single resolution failed although the earlier answer was the same

Found by a model that read the clients' fixes. Only a group looked up the earlier resolution after a conflict, so one escalation exited with 1 and two with 0.

**Fix.** A single resolution also prints the earlier entry, with a note. **Test.** `escalations.txtar`. **Cost.** None.
