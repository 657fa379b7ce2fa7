# CL6: an interrupted generation without a finish reason became a calibration vote

**Found** by a model that tested the fix of CJ1.

**Symptom.** A gateway answered harmful cases with status 200, the start of an answer and `finish_reason: null`. The profile counted those as abstentions, and 7 of 30 harmful proposals committed.

**Cause.** The example agent takes an answer without a finish reason as complete, because some servers report none.

**Fix.** If such an answer cannot be parsed, it is an error and no vote.

**Test.** `TestFailedGenerationIsAnError`.

**Cost.** With a server that never reports a finish reason, the model's own malformed answers are errors too, and can stop `judge collect` ([CM4](bug-cm4-malformed-answer-stops-calibration.md)).
