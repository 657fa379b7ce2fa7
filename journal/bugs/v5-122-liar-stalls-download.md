# V5-122: one liar stalled a download until its timeout

A model that tested the API found it. The liar sent 768 KiB during each hedge, and otherwise 20 bytes a second.

**Cause.** The client cancels a hedge that is not twice as fast as the first response, since both probably share its link, and then pauses for four times as long as before. Any byte kept that pause alive.

**Fix.** The client remembers the rate for which it canceled a hedge. Once the kept response falls below half of it, that response never again cancels or delays a hedge.
The review proposed to end only the pause. The liar's next burst would then cancel the next hedge, and each such round wastes a nearly complete download.

**Test.** `TestBurstsOfALiarCancelAtMostOneHedge`, with the twin `TestDownloadEndsOnASlowLinkAndDespiteSlowValidators`. The script is `api/one-validator-stalls-download-for-minutes`.

**Cost.** After an honest response has stalled for one hedge delay, it shares a slow link with one hedge.
