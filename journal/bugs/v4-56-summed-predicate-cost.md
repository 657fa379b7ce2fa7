# V4-56: the summed cost of a bundle's predicates had no bound

A known issue of release 0.4, which a model found in a test of that release.

**Cause.** Each evaluation had a limit, and so had the search for an obligation without attestors. But a validator evaluates all 4,096 attested records of an obligation, because any may be a denial: up to 400 million cost units for each obligation.

**Fix.** The predicates on all attested records of a bundle may cost 20 million units together. A bundle beyond that supports no obligation with attestors, so the change is refused, and `explain` names the limit. The cost is measured only if the number and size of the records permit that much, so an ordinary bundle is still evaluated once.

**Test.** `TestAttestedRecordsHaveATotalCost`. `TestMostBackupRecordsStayWithinTheTotalCost` is the harmless twin under a shipped policy.

**Cost.** A bundle with more than about 200 attested records is evaluated once more. A validator's work is a small multiple of the limit, because its search, `latest_by` and its objections each pass over the records. A refusal for this limit withdraws nothing.

**Rejected design.** Stopping each pass at a limit of its own would let early records hide a later denial, and the result would depend on which pass had run first.
