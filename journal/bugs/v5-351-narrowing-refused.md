# V5-351: a narrowing of an IAM condition is refused (open)

Found by a model that checked [the narrowed promises](../decisions/narrowed-promises.md). Release 0.2 promised that the mapping never refuses a narrowing. Testers showed refusals ([N93](terraform.md#n93-narrowings-refused), T6), some forms were added, and the manual dropped the sentence.

**Symptom.** An update from `NumericLessThan` 3600 to `NumericLessThanEquals` 600 mapped to a new `access.grant`. The shipped policy refuses a grant without an expiry.

**Cause.** `findImplyingValues` compares only equal operators, and the pairs in `stricterOperators`.

**Fix, in part.** An inclusive bound on a number or a date implies a strict one that it is within, which fixes this case. A wrong implication could only turn a refusal into an escalation.

**Open.** The class needs a decision procedure for all operators. `StringEquals` on one region, after `StringNotEquals` on another, is still refused. Escalating whatever is not proved would let an approval override the policy.

**Tests.** `TestInclusiveBoundNarrowsAStrictOneOnlyIfItIsWithinIt`, and the expected failure `TestNarrowingToAnotherConditionOperatorIsNoNewGrant`.
