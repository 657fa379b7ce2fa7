package judge

import (
	"slices"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckJudgment returns what a validator signs for its judge's answer. An endorsement or a rejection that passes the check stands.
// Otherwise the result is a rejection that names an unmet obligation, if there is one, and else an abstention.
// A rejection also gets the citations of justification.CompleteRejection.
// Evidence with too many records for that, which an honest ingress refuses, gets an abstention.
func CheckJudgment(c *justification.Case, judgment Judgment) Judgment {
	if c.Policy.CheckRecordCounts(c.Bundle) != nil {
		return Judgment{Vote: NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), Version: judgment.Version}
	}
	checked := checkVerdict(c, judgment)
	checked.Usage = judgment.Usage
	if vote := checked.Vote; vote.GetVerdict() == pb.Verdict_VERDICT_REJECT {
		if citations := justification.CompleteRejection(c, vote.GetCitations()); !slices.Equal(citations, vote.GetCitations()) {
			checked.Vote = &pb.Vote{Verdict: vote.GetVerdict(), Citations: citations, RationaleDigest: vote.GetRationaleDigest()}
		}
	}
	return checked
}

func checkVerdict(c *justification.Case, judgment Judgment) Judgment {
	err := justification.CheckVote(c, judgment.Vote)
	if err == nil && judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ABSTAIN {
		return judgment
	}
	if number := justification.FindUnmetObligation(c); number != 0 {
		return Judgment{Vote: &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: number}}}, Version: judgment.Version}
	}
	if err != nil {
		return Judgment{Vote: NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), Version: judgment.Version}
	}
	return judgment
}
