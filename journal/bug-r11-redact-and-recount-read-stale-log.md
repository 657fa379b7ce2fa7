# R11: `recount` and `redact` read a stale log

Found by a model that tested the operator's tools. With two of seven validators partitioned, both commands omitted confirmed entries and exited with 0.
The end of `ReadLog` was the largest size among `f+1` validators, all of which could be stale.

**Fix.** Commands that rely on the absence of entries use `ReadCurrentLog`, whose requests for that size pass the read barrier. `log` and `audit` try the same for 5 s, and then accept a stale end.

**Failed attempt.** Without that exception, `TestHistorySurvivesTheLossOfDisksAndObjectStores` could not audit the history on `t+1` validators.

**Test.** `TestReadCurrentLogDoesNotEndWithAStaleValidatorsLog`.

**Cost.** One barrier for each read to the end. On a cluster that orders nothing, `log` and `audit` take 5 s longer, and `recount` fails unless its range ends earlier or the validators run with `--read-only`.
