# V5-23: `review` gave a piped answer to the next escalation

Found by a model that tested calibration and reviewers.

**Symptom.** `review 3 4` with the answers "approve" and "deny" approved 4, because a colleague had resolved 3.

**Cause.** The command skipped a resolved or foreign escalation without reading its line. Without indexes, a piped answer also went to whatever was first in the queue.

**Fix.** Unless standard input is a terminal, an answer needs indexes, a group or a draft, and the command fails at the first escalation that it would skip. Discarding that line instead would have ended with exit code 0 although the colleague's answer may be the opposite.

**Test.** `reviewers.txtar`.

**Cost.** Scripts must name their escalations, and leave out the resolved ones when they are repeated.
