# V5-124: one future-dated entry stopped the example executor at every start

A model that checked a record of requests found it. Two of four clocks were a day ahead while operators approved an escalation.

**Cause.** The gate's refusal of an entry from the future had no error value, so the executor took it for a failure, and its cursor never passed the entry.

**Fix.** That error is `verify.ErrFutureDated`. The executor skips the entry if a later one is not dated after the local time, which shows a correction of ledger time.
Skipping it always would lose every change while the executor's own clock is behind, so without such an entry it still exits.

**Test.** `TestFutureDatedChangeIsSkippedOnlyAfterACorrection`. The script is `record/executor-stops-at-future-dated-entry`.
