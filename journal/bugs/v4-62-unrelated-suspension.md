# V4-62: a denial named an unrelated suspension

A known issue of release 0.4.

**How it showed.** An approval of version 2 matched no domain. After the upgrade and the suspension of any domain, its claim was denied as withdrawn by that suspension.

**Cause.** The ledger does not know the domains of such an approval, so every suspension withdraws it. That denial came before the one that applies to all authorizations from before version 4.

**Fix.** From version 5, the claim is denied as `PRECEDES_UPGRADE`, as `explain` already said.

**Test.** `TestDenialOfAnInheritedApprovalNamesNoUnrelatedSuspension`. One row of `TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain` required the old answer, and now runs in version 4.

**Cost.** None. The claim is denied either way.
