# K2x: one slow route held a large submission for 60 s

Found by a model that tested the fixes of N86 and G8. An upload that made any progress was never compared with another route.

**Fix.** The Go client starts a second upload as a probe. It cancels that after one hedge delay, unless it is acknowledged or twice as fast.
The JavaScript client begins with a timeout of 15 s, and triples it after each expiry.

**Tests.** `TestUploadLeavesASlowRouteAndEndsOnASlowLink`, `verifier-js/check-client.js`.

**Cost.** On a slow link, a probe takes bandwidth from the upload, and the JavaScript client loses its first 15 s.
