# N104: a change was accepted during an incomplete handover

Found by a model that tested membership. A second replacement needed no `--force` although the first new validator had never started.

**Cause.** Incomplete validators counted only against the limit on departures.

**Fix.** Each validator that took over another's index in the current epoch must be complete. A change that removes that validator is permitted within the old limits, so that a dead or lying successor cannot prevent its own replacement. `--force` remains.

**Test.** `TestChangeWaitsForTheSuccessorOfADepartedValidator`.

**Cost.** While the latest successor is down, any other membership change needs `--force`.
