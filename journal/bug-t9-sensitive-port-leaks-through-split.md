# T9: a combined rule revealed a sensitive port

**Found** by a model that tested the fixes of N36 and N39, which caused it.

**Symptom.** Beside a rule with the sensitive port 48213, the log got a combined rule that ended at 48212.

**Cause.** Port ranges were split at all rules, but a part counted as sensitive only if a sensitive rule's CIDR overlapped it.

**Fix.** Logged combinations are computed from the loggable rules alone. A second pass includes the sensitive rules, and all that it adds is sensitive.

**Test.** `TestCombinedRuleDoesNotRevealASensitivePort`.

**Cost.** A second pass for groups with a sensitive rule.
