package checker

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkWaiver checks that the operators' latest waiver, which may be nil, covers the lineage that a decision names as waived.
func (c *checker) checkWaiver(entry *pb.Entry, waiver *pb.Waiver) {
	lineage, domain := entry.GetDecision().GetWaivedLineage(), entry.GetDecision().GetDomain()
	if lineage == "" {
		return
	}
	isSigned := waiver.GetLineage() == lineage && entry.GetLedgerTimeMs() < waiver.GetExpiresAtMs() &&
		(len(waiver.GetDomains()) == 0 || slices.Contains(waiver.GetDomains(), domain))
	c.assertTrue(Certified, isSigned, "entry %d waives lineage %s, and no earlier entry allows that in domain %s", entry.GetIndex(), lineage, domain)
}
