# V5-141: a recorder's clock that was 1 s behind let both copies of some data be deleted

## Found

Found by a model that tested the connectors.

## How it showed

In an idle log, a gateway whose clock was 1 s behind recorded a result. Evidence from just before the write counted as later, and the dependent deletion passed.

## Cause

A result was dated by ledger time and the holder's clock. In an idle log, ledger time lags by up to a heartbeat, so both were behind.

## Fix

From version 5, the timestamp of the ballot that has the result counts too. Its validator signs it after receiving the result. It counts up to `responsive_window_ms` after ledger time.

## Test

`TestResultOfASlowHolderInAnIdleLogIsDatedByItsIngress` requires the wrong pass in version 4. `TestFaultyIngressPostdatesAResultByAtMostTheResponsiveWindow` covers the limit.

## Cost

A faulty ingress can outdate evidence from the next 3 s. The bug still shows if the holder's clock is behind and the ingress lies or is behind too.

## Rejected designs and wrong guesses

Keeping the write open until later ballots are ordered would need no trust in the ingress. But a ballot does not show whether it was signed after the result, and in an idle log the date would follow evidence that was collected right after the result.

A second look found no cheaper way. The only honest clocks left are those in later ballots, and the date must be fixed before the holder learns of its result, or new evidence is refused. That needs a result in two steps, and ballots that name a height. It was not built.

Dating every result at the end of the responsive window needs no trust in the ingress, but denies all evidence from the 3 s after each result, and is no bound under a leader that omits ballots.
The most promising design is to date the result again by the next block's ledger time, which precedes the holder's receipt. Each voter would then have to send a ballot for a block with a result, the keys would have to stay in the state for one block, and a lying next leader could still omit those ballots. It was not built either.
