# V5-29: an early label, or a comma in a source, prevented calibration

Found by models that tested calibration and the manual.

**Symptom.** An observation that was labelled before the draw could neither be labelled again nor counted. With `--source provider,wiki`, the log refused the votes that `judge collect` had written for it.

**Cause.** Labels were read only from the first draw on, also in `declog report`. A votes file splits sources at commas, and the configuration did not.

**Fix.** Labels count from the start of the observation. A new genesis or membership refuses `,`, `;` and `|` in a source. For a log that has such a source, the votes file and `--reuse` compare the split names.

**Test.** `TestLabelBeforeTheDrawCounts`, `TestNewValidatorsHideNoFaultDomain` and `TestStoredSourceWithASeparatorMatchesItsVotes`.

**Cost.** In an existing log, a source inside such a name remains no fault domain until a membership change.
