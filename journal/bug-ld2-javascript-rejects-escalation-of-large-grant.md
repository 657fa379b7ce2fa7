# LD2: verifier-js rejected the escalation of a large grant

Found by a model that tested revision 3 of the policies.

**Symptom.** A grant of 200 long actions escalated as uncalibrated. `declog verify` accepted the receipt, and verifier-js answered `entry names the wrong domain or policy`.

**Cause.** In Go, a `match` that exceeds the CEL cost limit is false. verifier-js computed no cost, so it expected the domain `access`.

**Fix.** If a `match` holds but its domain is not the certified one, `verifier-js/cost.js` computes an upper bound of its cost on that change. Only a bound above the limit lets the `match` count as false.

**What failed.** Accepting every entry without a domain admitted forged vectors of `TestJavaScriptAgreesOnDomains`. Accepting those with over 512 bytes of content missed nested loops on smaller content, and a second matching policy.

**Tests.** `TestJavaScriptVerifiesTheEscalationOfAChangeOverTheCostLimit`, `TestJavaScriptAgreesAtTheCostLimit`.

**Cost.** Where the bound exceeds the limit, only the Go verifier detects a quorum that lies about whether the `match` counted.
