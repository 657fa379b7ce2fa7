# A credential in a policy, exemption or name entered the log

**Found** by a model that read the secret scan.

**Symptom.** A configuration change was accepted with a token in any text but its reason.

**Cause.** `ScanAction` scanned only the reason.

**Fix.** It scans each string that an operation adds. Operations that revoke or release a name, and resolutions, are not scanned, so that operators can remove what is already in the log.

**Test.** `TestEachNewTextOfAnActionIsScanned`.

**Cost.** None. The scan is no rule of the ledger.
