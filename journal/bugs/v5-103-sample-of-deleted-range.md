# V5-103: `audit --sample` reported failures of entries that do not exist

Found by a model that tested retention.

**Symptom.** Once retention had passed `--to`, the command reported failures such as `entry 17324208605649095203`.

**Cause.** The start of the range moved to the first retained index after the range had been checked, so its size underflowed.

**Fix.** `RunSample` refuses an empty range, and names the first retained index.

**Test.** `TestSampleOfADeletedRangeIsAnError`. **Cost.** None.
