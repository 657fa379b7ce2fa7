# V5-400: A pending record waived a later denial

**Found by** a model that tested the fixes of the gateway and the attestor.

**Symptom.** A call committed with one owner's approval and another's `pending` record, and was not sent. The second owner denied it. The retry collected that denial and was forwarded, in 2 of 2 runs.

**Cause.** The fix of [V5-319](v5-319-collected-denial-withdraws-nothing.md) waived by obligation, so any contrary record in the first evidence waived every later one.

**Fix.** A waiver covers only records with the same `approver` and `decision`.

**Test.** `TestPendingRecordDoesNotWaiveALaterDenial`.

**Not chosen.** Comparing whole records would end the operators' approval on each retry if a source adds the time of the query. So contrary records without those two members, such as two holds, still count as one per obligation.
