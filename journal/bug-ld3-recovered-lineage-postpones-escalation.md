# LD3: a recovered lineage's final error postpones an escalation (open)

Found by a model that tested the [fix of LB1](bug-lb1-outage-postpones-unrelated-escalation.md).

**Symptom.** A proposal waits during an outage, and the recovered agents answer the repeated call with a final error. It escalates after ten times `decision_deadline_ms`; the previous release needed one.

**Cause.** `isInBacklog` counts each judge failure of a recovered validator as a queued call. A second failure changes no vote, so the ledger does not learn that the call has ended.

**Options.** None was implemented:

- A shorter extension would escalate valid proposals in the backlog after a long outage.
- A final abstention after the second failure would count as dissent, and escalate valid proposals if the provider fails again.
- A second provisional abstention cannot be distinguished from a retransmission of the first. A fix needs a new abstention reason or a recovery number in ballots, and the same in snapshots and verifiers.

**Test.** `TestFinalErrorOfARecoveredLineageDoesNotExtendTheDeadline`, expected to fail.
