# V5-107: a change removed more validators than the manual permitted

Found by a model that tested the operator's procedures. A change removed 2 of 6 validators with `f` = 0, although the manual's limit was `t - f` = 1.

**Cause.** The manual stated the limit for a committee of `3t+1`. The ledger's rule is the general one: the last entries are on a quorum of `q`, and `t+1` honest holders must remain, so `q - (t+1) - f` may leave. At the other sizes `q` is larger, and the limit is one more.

**Fix.** The manual now states that rule. Enforcing `t - f` would add no safety, and would forbid the step from 5 to 4 validators with `f` = 1, which is the only way in which such a committee replaces a member.

**Test.** `TestRemovalLimitIsThatOfTheManual`. It passed before too, because no code changed. The script now requires that 2 of 6 pass and that 3 are refused. **Cost.** None.
