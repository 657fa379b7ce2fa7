# LF5: a backlog escalated while the returning lineage judged it

Found by a model that tested the fix of LE2, which caused it.

**Symptom.** After an outage, one member of the returning lineage abstained. Ten valid proposals escalated before the others had answered.

**Cause.** A backlog needed more than `f` validators without a vote, also in the 10 s after an outage.

**Fix.** In those 10 s any number suffices, if their endorsements would commit the proposal.

**Test.** `TestAbstentionsOfAReturningLineageDoNotEndTheGracePeriod`.

**Cost.** Blocks of version 3. Liars can delay such an escalation by 10 s per outage, within the limit of ten deadlines.
