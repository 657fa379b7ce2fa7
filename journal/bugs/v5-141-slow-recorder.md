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

A faulty ingress can outdate evidence from the next 3 s.

## A slow holder with a slow or lying ingress

The first fix left this case open, because the ledger then has no right clock from after the write. The holder can obtain one.

**Fix.** The answer to `GetEpochs` states the validator's clock. Before both clients sign a result, they ask `f+1` validators, and wait until their own clock has passed those times. Further answers shorten a wait that liars cause.
The wait ends after `responsive_window_ms` in any case, also with too few answers, because ledger time has then passed the write. No date is raised, so a liar's answer outdates no evidence. The ledger is unchanged.

**Tests.** `TestResultOfASlowHolderIsNotDatedBeforeAnHonestClock` and `TestResultWithTooFewClocksWaitsForLedgerTime` fail without it. Also `TestLiarsDoNotMakeAResultWaitForItsLimit`, and a case in `check-claims.js`.
The ledger's expected failure signed a result without that wait, and now covers its two outcomes.
On real processes, with a holder and one of two ingresses 2 s behind and `leader_timeout_ms` of 2 s, 4 of 10 conflicting deletions passed before the fix and none after it. With the default heartbeat, that script showed no pass even before.

**Cost.** Each result takes `f+1` further small requests and one more round trip; the JavaScript client opens `2f+1` connections. `declog record` took 0.33 s instead of 0.31 s on four validators, and 2.3 s with a clock that is 2 s behind.
A client that reaches at most `f` of its endpoints waits 3 s for each result. The effect on a gateway's throughput was not measured.

**Assumptions.** A client with at most `f` endpoints trusts one of them, as for every answer without a proof. A program that signs its own claims must wait in the same way.
If the clock is behind by more than the window, or too few validators answer, the date relies on ledger time lagging by less than that window.

**A first version** raised the result's expiry by the measured lag instead. A liar could then postdate results, or make them expire too late to be accepted.

## Rejected designs and wrong guesses

Keeping the write open until later ballots are ordered would need no trust in the ingress. But a ballot does not show whether it was signed after the result, and in an idle log the date would follow evidence that was collected right after the result.

A second look found no cheaper way. The only honest clocks left are those in later ballots, and the date must be fixed before the holder learns of its result, or new evidence is refused. That needs a result in two steps, and ballots that name a height. It was not built.

Dating every result at the end of the responsive window needs no trust in the ingress, but denies all evidence from the 3 s after each result, and is no bound under a leader that omits ballots.
The most promising design is to date the result again by the next block's ledger time, which precedes the holder's receipt. Each voter would then have to send a ballot for a block with a result, the keys would have to stay in the state for one block, and a lying next leader could still omit those ballots. It was not built either.
