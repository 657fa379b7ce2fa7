package checker

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// waivers holds the latest entries that can waive a lineage. Each is nil if there is none.
type waivers struct {
	automatic *pb.Outage
	signed    *pb.Waiver
}

func (c *checker) applyOutage(state *waivers, index uint64, outage *pb.Outage) {
	if state.automatic.GetLineage() == outage.GetLineage() {
		state.automatic = nil
	}
	if outage.GetWaived() {
		c.assertTrue(Certified, state.automatic == nil, "entry %d waives lineage %s while lineage %s is waived", index, outage.GetLineage(), state.automatic.GetLineage())
		state.automatic = outage
	}
}

// checkWaiver checks that the log holds the waiver that a decision names, and that it covers the decision's domain.
func (c *checker) checkWaiver(entry *pb.Entry, logged waivers, domainRule *rule) {
	lineage, domain := entry.GetDecision().GetWaivedLineage(), entry.GetDecision().GetDomain()
	if lineage == "" {
		return
	}
	isAutomatic := logged.automatic.GetLineage() == lineage && slices.Contains(logged.automatic.GetDomains(), domain) &&
		domainRule != nil && domainRule.policy.GetContinueInOutage()
	isSigned := logged.signed.GetLineage() == lineage && entry.GetLedgerTimeMs() < logged.signed.GetExpiresAtMs() &&
		(len(logged.signed.GetDomains()) == 0 || slices.Contains(logged.signed.GetDomains(), domain))
	c.assertTrue(Certified, isAutomatic || isSigned, "entry %d waives lineage %s, and no earlier entry allows that in domain %s", entry.GetIndex(), lineage, domain)
}
