# N55: a shorter execution window expired earlier commits

Found by a model that tested the clients.

**Symptom.** 13 s after `execution_window_ms` fell from an hour to 10 s, the gate refused commits with 59 minutes left.

**Cause.** The ledger pruned its pages of authorizations by the window in force.

**Fix.** The last block of an epoch stores each page's expiry under that epoch's window, and the page stays at least that long. Authorizations that version 2 has already pruned stay expired, because their claims are forgotten.

**Test.** `TestCommitKeepsTheExecutionWindowOfItsEpoch`.

**Cost.** Blocks of version 3, and one field in the snapshot.
