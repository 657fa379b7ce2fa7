package policy

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// CitationSupport holds the validators that vouch for one distinct citation.
type CitationSupport struct {
	Verdict    pb.Verdict
	Obligation uint32
	// CitedBy made the citation in a vote, and ConfirmedBy checked it in a separate statement.
	CitedBy, ConfirmedBy validatorset.Set
}

// IsConfirmed reports whether more than byzantineCount validators, and thus an honest one, checked the citation.
func (c *CitationSupport) IsConfirmed(byzantineCount int) bool {
	return c.CitedBy.Union(c.ConfirmedBy).Count() > byzantineCount
}

// FindValidVoters returns the voters whose justifications are confirmed: an endorser needs a confirmed
// citation for each obligation, and a rejecter needs one confirmed citation.
func FindValidVoters(endorsedBy, rejectedBy validatorset.Set, citations []CitationSupport, obligationCount, byzantineCount int) (endorsers, rejecters validatorset.Set) {
	endorsers = endorsedBy
	for obligation := range uint32(obligationCount) {
		var covered validatorset.Set
		for index := range citations {
			citation := &citations[index]
			if citation.Verdict == pb.Verdict_VERDICT_ENDORSE && citation.Obligation == obligation+1 && citation.IsConfirmed(byzantineCount) {
				covered = covered.Union(citation.CitedBy)
			}
		}
		endorsers = endorsers.Intersect(covered)
	}
	for index := range citations {
		if citation := &citations[index]; citation.Verdict == pb.Verdict_VERDICT_REJECT && citation.IsConfirmed(byzantineCount) {
			rejecters = rejecters.Union(citation.CitedBy)
		}
	}
	return endorsers, rejecters.Intersect(rejectedBy)
}
