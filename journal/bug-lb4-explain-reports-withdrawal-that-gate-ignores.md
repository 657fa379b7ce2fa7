# LB4: `explain` reported a withdrawal that the gate ignored

Found by a model that tested the fixes of the ledger.

**Symptom.** After a suspension, `explain` called an approval from before the upgrade withdrawn, and the online gate passed it.

**Cause.** The [rule for approvals without a domain](bug-ca6-approved-grant-survives-suspension.md) holds only in blocks of version 3. An entry does not name its block's version, so `explain` always applied it.

**Fix.** The ledger records the height of its first block of version 3, and the status reports it. If the result depends on the version, `explain` takes the answer of the majority of its endpoints.

**Test.** `TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain`.

**Cost.** One status request per endpoint for such an explanation. The answer is not certified, so it is wrong if most of the answering endpoints lie.
