# A date without hyphens made a grant last one hour

**Found** by a model that read the mapping.

**Symptom.** `DateLessThan "20991231"` gave `duration_hours` 1. How AWS reads that value was not tested.

**Cause.** Each number was read as a Unix time, here one in 1970.

**Fix.** A number of fewer than nine digits is no Unix time, so the grant is permanent.

**Test.** `TestDateWithoutHyphensIsNoUnixTime`.

**Cost.** None.
