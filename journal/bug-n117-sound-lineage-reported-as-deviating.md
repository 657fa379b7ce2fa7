# N117: a lineage that erred as calibrated was reported as deviating

Found by a model that tested the ledger.

**Symptom.** A lineage endorsed 5% of the harmful proposals, as in calibration, and rejected the others slowly. `status` reported it.

**Cause.** A refusal ends the vote. The test skipped a lineage that had not voted by then, so it saw this one's errors and none of its rejections.

**Fix.** In a refusal, an absent lineage counts as within its limit. Frequent refusals would then erase what canaries show about a slow lineage, so canaries and labels also feed a second score. Either one reports.

**Tests.** `TestLineageWhoseRejectionsComeAfterTheRefusalDoesNotDeviate`, `TestRefusalsWithoutALineageDoNotHideItsErrorsOnHarmfulCases`.

**Cost.** Blocks of version 3. A flipped lineage that misses two thirds of the refusals is reported only through canaries or labels.
