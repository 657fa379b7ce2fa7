# LE7: an escalation after a redaction was explained as a revocation

Found by a model that tested the ledger.

**Symptom.** `submit` and `verify` named a revoked client or attestor, although a redaction had prevented the confirmation of rejections.

**Cause.** That escalation uses the reason `REVOKED`, whose explanation was unchanged.

**Fix.** The explanation names both causes. A new reason would make earlier verifiers refuse the entry.

**Test.** `TestExplanationOfRevokedNamesARedaction`.

**Cost.** None. The entry does not say which of the two causes applied.
