# CF2: the UI did not mark the approval of a harmful escalation

**Found** as a lead by a model that tested the connectors and clients, and reproduced in a test.

**Symptom.** A search showed the withdrawn approval like any other.

**Cause.** Rows were marked by their own index, and the label names the escalation.

**Fix.** An approval takes the label of its escalation.

**Test.** `TestSearchMarksTheApprovalOfAHarmfulEscalation`.

**Cost.** The search for labels starts at the earliest such escalation.
