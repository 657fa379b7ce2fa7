# FA2: a validator that restarted across its removal omitted its recent rationales

Found by a model that tested the archive. The handover ended without a warning, and the rationales since the validator's last snapshot were lost. Partly fixed.

- **Cause.** After a restart, the blocks since the snapshot are unfinalized until they are executed, and a departed validator executes none. `readHotPart` read only finalized blocks.
- **Fix.** It also reads the unfinalized ones. The successor sends its `redacted_count`; a validator that knows fewer redactions omits those blocks and logs a warning.
- **Test.** `TestValidatorThatRestartsAcrossItsRemovalHandsOverItsRationales`.
- **Open.** After a missed redaction, those rationales are still lost (`TestValidatorThatMissesARedactionHandsOverOnlyTheOtherRationales`). By reading, a known redaction of an entry after the snapshot makes `listWithheldHeights` fail, so the handover times out with a warning. Both need the successor to send the withheld heights.
- **Cost.** A faulty successor can understate `redacted_count`, and read rationales whose redaction the departed validator missed, as it already could for finalized blocks.
