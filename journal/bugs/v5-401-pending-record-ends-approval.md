# V5-401: A pending record ended the operators' approval

**Found by** a model that tested the fixes of the gateway and the attestor.

**Symptom.** Operators approved an escalated call, and the source added a second owner's `pending` record. The retry discarded the approval and escalated again, in 2 of 2 runs.

**Cause.** A regression of [V5-319](v5-319-collected-denial-withdraws-nothing.md): the gateway took each record that fails the predicate as a denial.

**Fix.** `justification.ListObjectingRecords` omits records whose decision is `pending` or `approved`. An obligation that is no longer met still ends the authorization.

**Test.** `TestPendingRecordDoesNotEndAnAuthorization`.

**Cost.** Only `pending` and `approved` count as no denial. A tester's record with the decision `requested` therefore ends an authorization on a retry. An unknown word cannot be told from one such as `revoked`.
