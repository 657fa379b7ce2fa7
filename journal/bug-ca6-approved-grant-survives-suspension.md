# CA6: an approved grant survived the suspension of `access`

Found by a model that tested the clients and connectors. Revision 3 of the policy exposed it.

**Symptom.** An approved grant of `sts:AssumeRole` passed the gate after the suspension.

**Cause.** The policy escalates such a grant by not matching it, and an approval without a domain was withdrawn by no suspension and no attestor's revocation.

**Fix.** Such an approval belongs to every domain whose policy covers its action and resource, and depends on their attestors.

The entry names no domain, so `search --domain` omitted it too. With `includes_unmatched`, validators return the decisions without a domain, and the client selects among them by the policies in their receipts.

**What remains.** Approvals in blocks before version 3 keep the old rule until they expire, because the ledger has not kept their changes.
Its state is the same after the approval of a grant and of an unrelated change, so any rule that withdraws the one also withdraws the other. The gap ends one execution window after the upgrade.

**Failed attempt.** When a suspension withdrew every approval without a domain, that of `firewall` also denied the claim on an approved `terraform.unmapped` change, for good. Most approvals without a domain are of that kind.

**Tests.** `TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain`, `TestSearchByDomainFindsAChangeThatItsMatchExcludes`.

**Cost.** Blocks of version 3.
