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
	return c.CitedBy.CountUnion(&c.ConfirmedBy) > byzantineCount
}

// typicalObligationCount is the number of obligations up to which FindValidVoters does not allocate.
const typicalObligationCount = 8

// FindValidVoters returns the voters whose justifications are confirmed: an endorser needs a confirmed
// citation for each obligation, and a rejecter needs one confirmed citation.
func FindValidVoters(endorsedBy, rejectedBy validatorset.Set, citations []CitationSupport, obligationCount, byzantineCount int) (endorsers, rejecters validatorset.Set) {
	// covered has the validators with a confirmed citation, by obligation.
	covered := append(make([]validatorset.Set, 0, typicalObligationCount), make([]validatorset.Set, obligationCount)...)
	for index := range citations {
		switch citation := &citations[index]; {
		case !citation.IsConfirmed(byzantineCount):
		case citation.Verdict == pb.Verdict_VERDICT_REJECT:
			rejecters.AddAll(&citation.CitedBy)
		case citation.Verdict == pb.Verdict_VERDICT_ENDORSE && citation.Obligation >= 1 && citation.Obligation <= uint32(obligationCount):
			covered[citation.Obligation-1].AddAll(&citation.CitedBy)
		}
	}
	endorsers = endorsedBy
	for index := range covered {
		endorsers = endorsers.Intersect(covered[index])
	}
	return endorsers, rejecters.Intersect(rejectedBy)
}
