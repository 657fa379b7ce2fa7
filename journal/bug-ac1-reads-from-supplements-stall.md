# AC1: reads from supplements stalled or failed

Found by a model that tested the archive. After a change from 7 to 6 validators and the loss of four object stores, the repair took over 20 s for each small object.

**Cause.** A fetch tried the supplements only after it had failed. The stopped, departed validator counted as a possible source, so each fetch first reached its timeout of 10 s.
Without a silent source, refusals could end the fetch before the holders' rows arrived, and no supplement was requested.

**Fix.** A fetch with `t+1` rows tries the supplements once no further row has arrived for twice the hedge delay. A failed fetch first asks the members that have not answered again.
On real processes, 31 objects were rebuilt within 24 s, against 2 in 48 s.

**Test.** `TestTPlusOneObjectStoresServeEachReadPromptlyAfterAShrink`.

**Cost.** For a segment with supplements, a failing fetch takes about 1 s longer while a member is silent, and a slow holder can cause needless reads of supplements.
