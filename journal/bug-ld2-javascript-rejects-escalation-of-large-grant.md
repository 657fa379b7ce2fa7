# LD2: verifier-js rejected the escalation of a large grant

Found by a model that tested revision 3 of the policies.

**Symptom.** A grant of 200 long actions escalated as uncalibrated. `declog verify` accepted the receipt, and verifier-js answered `entry names the wrong domain or policy`.

**Cause.** In Go, a `match` that exceeds the CEL cost limit is false. verifier-js computes no cost, so it expected the domain `access`.

**Fix.** For content of over 512 bytes, verifier-js accepts a certified entry without a domain. Its outcome must be an escalation, which authorizes nothing.

**What failed.** Without the size condition, the verifier accepted forged vectors of `TestJavaScriptAgreesOnDomains`.

**Test.** `TestJavaScriptVerifiesTheEscalationOfAChangeOverTheCostLimit`.

**Cost.** Only the Go verifier detects a quorum that falsely certifies that a large change has no domain.

**What remains.** verifier-js still refuses a valid receipt if a custom `match` exceeds the limit on smaller content, or while a second policy matches.
