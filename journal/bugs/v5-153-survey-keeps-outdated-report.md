# V5-153: a waiting handover or change ignored a validator that failed meanwhile

Found by a model that tested the operator's procedures.

**Symptom.** While `governance apply` waited for one validator, another was destroyed. The command then submitted a replacement that left no working quorum. `member handover` passed in the same way.

**Cause.** Under load, each validator lacks a recent shard at times. So one report of a complete history counted for the rest of the wait, which can last days.

**Fix.** A report counts for 10 s, and is void as soon as its validator is unreachable or not ready.

**Test.** `TestReportOfACompleteHistoryExpiresAndEndsWithAFailure`.

**Cost.** Each validator must have been complete within the same 10 s.
