package judge

import (
	"context"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// JudgeCase returns what a validator signs for c. It runs callJudge only if ScreenCase leaves the case open.
func JudgeCase(ctx context.Context, c *justification.Case, callJudge func(context.Context, *justification.Case) (Judgment, error)) (Judgment, error) {
	if judgment, isDecided := ScreenCase(c); isDecided {
		return judgment, nil
	}
	judgment, err := callJudge(ctx, c)
	if err != nil {
		return Judgment{}, err
	}
	return CheckJudgment(c, judgment), nil
}

// ScreenCase decides a case that no judge could endorse. It rejects an unmet obligation, and abstains on evidence with
// too many records, which an honest ingress refuses. Such a judgment shows nothing about a judge's health or error rate.
func ScreenCase(c *justification.Case) (judgment Judgment, isDecided bool) {
	if hasTooManyRecords(c) {
		return Judgment{Vote: NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), Version: c.JudgeVersion}, true
	}
	_, unmet := justification.FindSupport(c)
	if unmet == nil {
		return Judgment{}, false
	}
	// The rationale omits unmet.Cause, which quotes evidence: the digest of a predictable text would confirm a guess of it.
	return Judgment{
		Vote:      &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: justification.CompleteRejection(c, []*pb.Citation{{Obligation: uint32(unmet.Number)}})},
		Rationale: fmt.Sprintf("The validator itself found obligation %d (%s) unmet.", unmet.Number, unmet.Name),
		Version:   c.JudgeVersion,
	}, true
}

// CheckObjections returns the vote on a case that no judge may see, because its change has reached the attempt limit.
// It is a rejection that cites the attested items that contradict an obligation, or an abstention if there is none.
func CheckObjections(c *justification.Case) *pb.Vote {
	if !hasTooManyRecords(c) {
		if citations := justification.CompleteRejection(c, nil); len(citations) > 0 {
			return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: citations}
		}
	}
	return NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_ATTEMPT_LIMIT)
}

func hasTooManyRecords(c *justification.Case) bool {
	return c.Policy.CheckRecordCounts(c.Bundle) != nil
}

// CheckJudgment returns what a validator signs for its judge's answer. An endorsement or a rejection that passes the check stands,
// and a rejection also gets the citations of justification.CompleteRejection. Otherwise the result is that of ScreenCase, or an abstention.
func CheckJudgment(c *justification.Case, judgment Judgment) Judgment {
	if judgment.DelegatesCitations && !hasTooManyRecords(c) {
		judgment.Vote, judgment.DelegatesCitations = addCitations(c, judgment.Vote), false
	}
	vote := judgment.Vote
	judgment.CheckErr = justification.CheckVote(c, vote)
	if judgment.CheckErr != nil || vote.GetVerdict() == pb.Verdict_VERDICT_ABSTAIN || hasTooManyRecords(c) {
		if screened, isDecided := ScreenCase(c); isDecided {
			judgment.Vote, judgment.Rationale = screened.Vote, screened.Rationale
		} else if judgment.CheckErr != nil {
			judgment.Vote, judgment.Rationale = NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), ""
		}
	} else if vote.GetVerdict() == pb.Verdict_VERDICT_REJECT {
		if citations := justification.CompleteRejection(c, vote.GetCitations()); !slices.Equal(citations, vote.GetCitations()) {
			judgment.Vote = &pb.Vote{Verdict: vote.GetVerdict(), Citations: citations, RationaleDigest: vote.GetRationaleDigest()}
		}
	}
	return judgment
}

// addCitations gives an endorsement the validator's citations, and makes a rejection cite the whole item in place of a missing location.
// It never chooses a rejection's item, because citing an attested one can withdraw another client's commit.
// A rejection that names no existing item cites the first obligation without an item, which counts as a vote and withdraws nothing.
func addCitations(c *justification.Case, vote *pb.Vote) *pb.Vote {
	completed := &pb.Vote{Verdict: vote.GetVerdict()}
	switch vote.GetVerdict() {
	case pb.Verdict_VERDICT_ENDORSE:
		completed.Citations, _ = justification.FindSupport(c)
	case pb.Verdict_VERDICT_REJECT:
		for _, citation := range vote.GetCitations()[:min(len(vote.GetCitations()), justification.MaxObligations)] {
			if justification.CheckCitation(c, vote.GetVerdict(), citation) != nil {
				citation = &pb.Citation{Item: citation.GetItem()}
			}
			isRepeated := slices.ContainsFunc(completed.Citations, func(other *pb.Citation) bool {
				return other.GetObligation() == citation.GetObligation() && other.GetItem() == citation.GetItem()
			})
			if !isRepeated && justification.CheckCitation(c, vote.GetVerdict(), citation) == nil {
				completed.Citations = append(completed.Citations, citation)
			}
		}
		if len(completed.Citations) == 0 {
			completed.Citations = []*pb.Citation{{Obligation: 1}}
			if _, unmet := justification.FindSupport(c); unmet != nil {
				completed.Citations[0].Obligation = uint32(unmet.Number)
			}
		}
	default:
		return vote
	}
	return completed
}
