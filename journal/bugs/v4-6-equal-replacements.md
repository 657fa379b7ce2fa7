# V4-6: `apply` blocked the deletion in one of two equal replacements

Known since release 0.4.

**Symptom.** Two deferred replacements had equal known values. After the first creation, `apply` blocked the deletion that followed it.

**Cause.** A write has no address. The creation was assigned to one resource, and Terraform deleted the old object of the other, whose removal no decision covered yet.

**Fix.** If a creation that can belong to the resource has succeeded, its deletion gets a decision of its own, and its later creation is decided without the removal.
That alone would decide the removal twice while the second creation is running, and leave one claim recorded as failed. A resource therefore has one write at a time.

**Tests.** `TestDeletionFollowsTheCreationOfEitherOfTwoEqualReplacements`, formerly an expected failure, and `TestDeletionWaitsForTheRunningCreationOfItsResource`.

**Cost.** One more decision in that order of writes.
