# V6-5: each pause of a rate limit ended with a burst

Found by a model that recreated [a report about another agent](https://github.com/can1357/oh-my-pi/pull/8973).

## How it showed

A proxy allowed 2 calls of 0.3 s at a time, and answered a third with 429 and `Retry-After: 10`. Of 40 proposals, 7 committed in 45 s. With the fix, all 40 did in 16 s.

## Cause

`JudgeQueue.Tick` raised the concurrency during the pause. The header also has a second form, an HTTP date (RFC 9110, section 10.2.3), which the validator and the webhook read as no delay.

## Fix

`concurrencyLimit` counts the calls that were running at the first 429 and got none. It keeps to that number for as long as the pause, and doubles that hold whenever the next rise causes another pause.
`retryafter.ParseDelay` reads both forms, and compares a date with the response's `Date`, so that the validator's clock does not matter.

A model of the provider ran backlogs in virtual time. The least time is 300 s for the first four rows.

| Provider | Release 0.5, s | With the fix, s |
|---|---|---|
| 2 calls at a time, delay 0.25 s | 520 | 314 |
| 2 calls at a time, delay 1 s | 1,009 | 318 |
| 2 calls at a time, delay 10 s | 10,000 | 349 |
| 20 calls at a time, delay 10 s | 7,079 | 349 |
| A quota of 500 calls a minute, for 20 minutes | 1,161 | 1,161 |
| Everything is refused for a minute, and 10 s of calls follow | 70 | 72 |

| Option | Result |
|---|---|
| Only stop the rise during the pause | Rejected without a run. The first success raises the limit to 3, which causes the next pause |
| Take the calls in progress at the last 429, as before | Rejected. During a long pause all calls fail inside the validator, so that number is 0 whatever the provider allows |
| A fixed hold of 10 pauses | Rejected. One 429 with a delay of a minute would limit a judge for 10 minutes |
| A hold of one pause that doubles up to 16 | Chosen. The pauses then take 1/17 of the time |

## What failed

The first version fell to one call after a single 429 beside one other call, which `TestRateLimitPausesTheJudgeQueue` refused. The limit is now 1 only after two such episodes.

## Cost

A rate limit that had nothing to do with the concurrency now holds it for one more pause, unless the provider refused every call.

## Tests

`TestFixedConcurrencyOfAProviderIsUsedWhateverDelayItNames` fails without the fix. The two other tests of that file are its harmless twins. `TestJSONAgentNamesItsDelayInSecondsOrAsADate` covers the header.
