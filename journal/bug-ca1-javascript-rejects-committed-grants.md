# CA1: JavaScript rejected every committed grant

Found by a model that tested the clients. It was a regression from the fixes of N37 and N38.

**How it showed.** With revision 3 of `access`, `declog verify` accepted a grant of `s3:GetObject`, and `verifier-js` answered `entry names the wrong domain or policy`. Its client retried until its timeout.

**Cause.** Revision 3 has patterns with `(?i)` in its `match`. The CEL library gave them to JavaScript's `RegExp`, which refuses that syntax, and the error counted as a mismatch.
`TestJavaScriptAgreesOnDomains` could not notice: it relabelled a receipt of another domain, so both verifiers refused all its committed grants.

**Fix.** `matches` uses `re2js`, a port of RE2. That also ends the documented difference for other policies' patterns.

**Tests.** `TestJavaScriptAgreesOnPatterns` fails without the fix. It and `TestJavaScriptAgreesOnDomains` now build a receipt for each domain, and require that exactly one is valid.

**Cost.** One more npm dependency.
