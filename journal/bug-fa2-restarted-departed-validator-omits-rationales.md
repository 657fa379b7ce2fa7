# FA2: a validator that restarted across its removal omitted its recent rationales

Found by a model that tested the archive. The handover ended without a warning, and the rationales since the validator's last snapshot were lost.

- **Cause.** After a restart, the blocks since the snapshot are unfinalized until they are executed, and a departed validator executes none. `readHotPart` read only finalized blocks, and could not know of later redactions.
- **Fix.** It also reads the unfinalized ones. Before it answers, it asks the committee for the heights of redacted attempts. It needs all but `t` members, which must have caught up, and withholds the heights that more than `f` name. Liars can thus neither add nor remove one.
- **What failed.** The first fix trusted the successor's count of redactions. A faulty successor could understate it and read redacted texts, and after a missed redaction an honest one got no recent text at all.
- **Test.** `TestValidatorThatRestartsAcrossItsRemovalHandsOverItsRationales`, `TestValidatorThatMissesARedactionHandsOverOnlyTheOtherRationales` and `withheldheights_test.go`.
- **Cost.** One request to each member per second of the handover, which needs a quorum. A redaction after the departure takes effect there up to 1 s after the members' answers include it.
