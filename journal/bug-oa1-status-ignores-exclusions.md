# OA1: `status` counted excluded validators as usable

Found by a model that tested the operator's tools. A domain was `active` while every valid proposal escalated.

**Cause.** The assessment ignored `excluded_validators`.

**Fix.** It subtracts those of each domain, for the metrics too.

**Test.** `TestExcludedValidatorsCountOnlyInOtherDomains`. **Cost.** None.
