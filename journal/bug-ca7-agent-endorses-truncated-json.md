# CA7: the example agent endorsed after most of a JSON prompt was dropped

**Found** by a model that tested the connectors.

**Symptom.** A server read 8,192 of over 22,000 tokens of indented JSON, and the agent endorsed.

**Cause.** The estimate of the tokens counts no punctuation.

**Fix.** That of P25, which needs no estimate.

**Test.** `TestSmallTruncationIsDetected`.

**Cost.** See P25.
