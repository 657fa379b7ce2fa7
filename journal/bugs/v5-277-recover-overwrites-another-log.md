# V5-277: `recover` overwrote the certificates of another log

Found by a model that tested the operators' tools.

**Symptom.** A log and later its successor were recovered with the manual's command. The second run replaced all certificates of the first, and exited with 0.

**Cause.** An existing file was read only after a failure.

**Fix.** Before it writes or deletes anything for an index, `recover` stops if the existing certificate has another log ID or another entry. The second case is a second history. A file that does not parse is replaced as before.

**Test.** `TestRecoveryReplacesNoCertificateOfAnotherLogOrHistory`, which fails without the fix.

**Cost.** A second run reads each file of the first.
