# V6-19: `escalations list --follow` never printed the escalations that its first list omitted

Found by a model in one recorded run of release 0.5.

**Symptom.** After validators restarted, the command printed a note that older open escalations may be missing, and never fetched them.

**Cause.** It listed the queue once, while the validators' index was incomplete, and then read only new entries.

**Fix.** While the list has a gap, the command fetches it again every 5 s, and prints the escalations that it has not printed. A late list can have an escalation whose resolution is already printed, so that one is skipped.

**Test.** `TestEscalationsThatTheFirstListOmitsAreHandledOnce` scripts the lists. The restart itself was not reproduced.
