# V5-32: a retry stopped blocking dependent changes seconds after its pass

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

A job passed the gate, failed, and passed again near the end of its execution window of 30 s. Ten seconds later, with no result, the deletion that depended on its resource passed too.

## Cause

`openFootprints` started the open period only for a footprint that was not open yet. In addition, a retry whose footprint had expired was validated against an empty list, and so skipped restrictions, objections and conflicts.

## Fix

From version 5, each pass starts the period again. Any claim of a claimed authorization after its execution window is `EXPIRED`, and so is one that lacks a footprint. The upgrade treats each open claim as passed at that moment.

## Test

`TestRetryKeepsWritesOpenForAWindow` requires the wrong pass in version 4 and the denial in version 5. `TestRetryAfterTheExecutionWindowIsExpired` covers an open and a closed footprint. The oracle of V5-31 includes retries.

## Cost

After a retry without a result, dependent changes wait up to one more window.

## Rejected designs and wrong guesses

- Without the expiry, retries would keep a whole chunk of footprints open for ever.
- A missing footprint alone cannot mean `EXPIRED`, because a final result removes it too, and a client must then get `ALREADY_CLAIMED`. The cutoff alone can be 1/256 of the window early. The rule therefore needs both.
