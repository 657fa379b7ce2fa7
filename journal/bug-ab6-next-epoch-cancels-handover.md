# AB6: the next epoch cancelled the handover of rationales

Found by a model that tested the archive. Two changes were accepted while the successor of a removed validator was down, and 20 rationales were lost.

**Cause.** The check of a change awaited only validators with a new index, and removing the last validator moves none. A departed validator was a peer for only one epoch.

**Fix.** The check also awaits the successor of each departed validator. A change that removes that successor must stay possible, so it keeps the departed validator as a peer, and the next successor copies its rationales.

**Test.** `TestChangeWaitsForTheSuccessorOfTheLastValidator` and `TestUnsealedRationalesSurviveTheRemovalOfTheSuccessor`.

**Cost.** While that successor is down, the next change must remove it or use `--force`. If a successor is removed in the epoch after its predecessor, the handover waits 15 s for a predecessor that is already shut down, whose key can connect for one more epoch.
