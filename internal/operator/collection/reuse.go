package collection

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// datedVote is a validator's vote on a case. The vote is nil until it is cast or reused.
type datedVote struct {
	*pb.Vote
	judgedAt time.Time
}

// reuseVotes gives the remaining cases the newest vote that an unchanged judge has cast under the same policy.
// It also reuses abstentions, because asking again only where a judge abstained would understate its unusable votes.
// A failed call is repeated, because it is no vote of the judge.
func (p *Plan) reuseVotes() error {
	casesByID, validatorIndexes := map[string]*plannedCase{}, map[string]int{}
	for _, planned := range p.remaining {
		casesByID[planned.id], planned.votes = planned, make([]datedVote, len(p.config.Validators))
	}
	for index, validator := range p.config.Validators {
		validatorIndexes[validator.GetName()] = index
	}
	for _, path := range p.config.ReusePaths {
		err := calibration.ReadVoteRecords(path, func(record calibration.VoteRecord) {
			planned := casesByID[record.ItemID]
			index, isListed := validatorIndexes[record.Validator]
			if planned == nil || !isListed || record.PolicyDigest != formatPolicyDigest(planned.policy) || !isSameJudge(record, p.config.Validators[index]) {
				return
			}
			if calibration.IsMissingVote(record.Vote) {
				return
			}
			if record.JudgedAt.Before(p.config.ReuseSince) {
				p.OutdatedVotes++
			} else if record.JudgedAt.After(planned.votes[index].judgedAt) {
				if planned.votes[index].Vote == nil {
					p.ReusedVotes++
				}
				planned.votes[index] = datedVote{record.Vote, record.JudgedAt}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func isSameJudge(record calibration.VoteRecord, validator *pb.Validator) bool {
	return record.Lineage == validator.GetLineage() && record.JudgeVersion == validator.GetJudgeVersion() &&
		slices.Equal(record.Sources, calibration.ListSources(validator))
}
