# CA11: the JavaScript client returned a receipt without its epoch proofs

Found by a model that tested the clients. It was a regression.

**How it showed.** After a parameter change, one validator omitted `epochs` from its receipts. The client returned them, and a gate that had only genesis refused them.

**Cause.** The verifier had begun to supply the proofs that its caller knows, but only to its decoded copy.

**Fix.** The client adds them to the receipt that it returns, as the Go client does.

**Test.** The last case of `verifier-js/check-client.js`, which `TestJavaScriptClient` runs.

**Cost.** None.
