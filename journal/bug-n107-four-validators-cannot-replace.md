# N107: four validators with `f` = 1 cannot replace one

**Found** by a model that tested membership and governance.

**How it showed.** The change was refused, although the manual allowed 1 of 4.

**Cause.** The epoch's last entries may be on only a quorum of 3. Without the departing validator and a liar, one honest holder remains, and a bundle needs `t+1` = 2 shards. So the refusal is what safety requires, and the manual omitted `f`.

**Fix.** The manual names `f`, and says to grow first. The code is unchanged, and the reproduction still fails.

**Test.** `TestInvalidMembershipIsRefused` covers the limit.

**Cost.** None.

**Open.** `TestFourValidatorsThatTolerateALiarReplaceOne` shows what remains, as an expected failure.
