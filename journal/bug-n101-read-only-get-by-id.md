# N101: `get ID` failed for archived entries under `--read-only`

Found by a model that tested the archive. The command timed out with "validator's state may be outdated".

**Cause.** The client searches the archive only after `not_found`. That answer needs a read barrier, which needs a ballot, and a read-only replica signs none.

**Fix.** A read-only replica passes the barrier once it has finalized no block for the responsive window. One that follows a running cluster still does not, because its answer could be outdated.

**Test.** `TestReadOnlyClusterPassesTheReadBarrier`.

**Cost.** From a read-only validator, `not_found` describes its backup.
