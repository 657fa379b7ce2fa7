# FA1: `first-start` had no effect beside a corrupt watermark

Found by a model that tested the watermarks. With four of six watermarks corrupt, the log stopped, and a restart deleted the operator's markers without effect.

- **Cause.** `CreateWatermark` kept any existing record.
- **Fix.** It replaces a record that cannot be decoded. An intact record stays, and a read error stops the start.
- **Cost.** A marker that is restored by mistake now overrides a corrupt watermark, as it does a missing one.
- **Test.** `TestOnlyAFirstStartMarkerReplacesACorruptWatermark`.
