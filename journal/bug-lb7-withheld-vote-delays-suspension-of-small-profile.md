# LB7: one withheld vote delayed the suspension of a profile of few cases

Found by a model that tested the fixes of the ledger.

**Symptom.** Under a new profile of 20 harmful cases, harmful changes committed for 40 s although the pending canaries already refuted it.

**Cause.** Such a profile has only the fallback tail, which was added when its first harmful case was decided. Until then, the examination of pending canaries tested nothing.

**Fix.** That examination adds the tail too.

**Test.** `TestWithheldVotesDelayNoSuspensionOfAProfileOfFewCases`.

**Cost.** Blocks of version 3.
