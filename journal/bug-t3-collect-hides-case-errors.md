# T3: `judge collect` hid errors that are final for live proposals

**Found** by a model that tried to break the fixes.

**How it showed.** Agents that failed 15% of their calls gave a profile with `epsilon` 0.01, and 49 of 200 valid proposals escalated. No release had this.

**Cause.** The [collector](bug-n27-collect-records-outage.md) repeated every failed call and kept only the answer.

**Fix.** It still waits for an answer, but records the failure if the case is valid.

**Test.** `TestFailedCallCountsOnlyAgainstAValidCase`.

**Cost.** A short outage counts against the valid cases that were in progress.
