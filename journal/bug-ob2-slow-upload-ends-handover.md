# OB2: the successor's own slow upload ended the wait for a handover

Found by a model that tested the operator's tools. One upload of a handed-over part hung for 30 s and failed. `member handover` succeeded after 15 s, and the departed validator was shut down with its unsealed rationales.

**Cause.** The timeout for the peer's silence also ran during the successor's own I/O.

**Fix.** It restarts after the successor's reads and uploads, and after a pause of the successor. The limit of an hour still applies, and `member handover` then names the validator.

**Test.** `TestHandoverOutlastsASlowUploadOfTheSuccessor`.

**Cost.** None.
