# N85: one client filled `max_pending_per_ingress`

Found by a model that tested overload.

**Symptom.** With slow judges, one client's proposals reached the limit at every ingress, and a client with nothing pending was refused everywhere.

**Cause.** Only the ledger applied the limit, without regard to clients, and after the evidence was read and pushed.

**Fix.** The admission gate counts this ingress's undecided proposals by client, also after a restart. A client may hold at most four times
the unused part of the limit. The refusal has a retry delay, and precedes the upload.

**Test.** `TestOneClientCannotFillThePendingLimit` in `internal/lab/sim`.

**Cost.** A lone client gets four fifths of the limit.
