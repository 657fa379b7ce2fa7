# AB6: the next epoch cancelled the handover of rationales

Found by a model that tested the archive. Two changes were accepted while the successor of a removed validator was down, and 20 rationales were lost.

**Cause.** The check of a change awaited only validators with a new index. Removing the last validator moves none.

**Fix.** It also awaits the successor of each departed validator.

**Open.** Such a change still loses the unsealed rationales.

**Test.** `TestChangeWaitsForTheSuccessorOfTheLastValidator`.

**Cost.** While that successor is down, the next change must remove it or use `--force`.
