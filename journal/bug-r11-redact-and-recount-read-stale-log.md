# R11: `recount` and `redact` read a stale log

Found by a model that tested the operator's tools. With two of seven validators partitioned, both commands omitted confirmed entries and exited with 0.
The end of `ReadLog` was the largest size among `f+1` validators, all of which could be stale.

**Fix.** The requests for that size set `require_current`, and pass the read barrier. They follow the entries, so a cluster that has stopped still serves those.

**Test.** `TestReadLogDoesNotEndWithAStaleValidatorsLog`.

**Cost.** One barrier for each read to the end. On a cluster that orders nothing, `log`, `audit` and `recount` fail after the last entry, unless their range ends earlier or the validators run with `--read-only`.
