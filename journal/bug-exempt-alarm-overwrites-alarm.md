# An exempt alarm could overwrite an existing one

Found by a model that read the code.

**Symptom.** The example list exempted new alarms. `PutMetricAlarm` replaces an alarm of the same name, with its actions. This was not run against AWS.

**Cause.** The plan shows only a creation.

**Fix.** The example list no longer covers alarms.

**Test.** `TestExampleExemptionsDoNotCoverAnAlarm`.

**Cost.** New alarms need a decision.
