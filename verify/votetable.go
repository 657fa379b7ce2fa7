package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// voteTable holds the decoded bitmaps of a decision. Its slices are parallel to the rows of pb.VoteTable.
type voteTable struct {
	storedBy, checkedBy, endorsedBy, rejectedBy validatorset.Set
	repeatedBy                                  validatorset.Set
	abstentions                                 []validatorset.Set
	citations                                   []policy.CitationSupport
}

// decodeVoteTable checks that each validator has at most one verdict and cites only in support of it.
func decodeVoteTable(record *pb.Decision, validatorCount int) (voteTable, error) {
	var firstError error
	decodeBitmap := func(field string, bitmap []byte) validatorset.Set {
		set, err := validatorset.Decode(bitmap, validatorCount)
		if err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("%s: %w", field, err))
		}
		return set
	}
	var voters validatorset.Set
	decodeVoters := func(field string, bitmap []byte) validatorset.Set {
		set := decodeBitmap(field, bitmap)
		if repeated := set.Intersect(voters); !repeated.IsEmpty() {
			firstError = cmp.Or(firstError, fmt.Errorf("%s has %d validators that also have another verdict", field, repeated.Count()))
		}
		voters = voters.Union(set)
		return set
	}
	votes := record.GetVotes()
	table := voteTable{
		storedBy:   decodeBitmap("stored_by", record.GetStoredBy()),
		checkedBy:  decodeBitmap("checked_by", record.GetCheckedBy()),
		endorsedBy: decodeVoters("endorsed_by", votes.GetEndorsedBy()),
		rejectedBy: decodeVoters("rejected_by", votes.GetRejectedBy()),
		citations:  make([]policy.CitationSupport, len(votes.GetCitations())),
	}
	for _, row := range votes.GetAbstentions() {
		table.abstentions = append(table.abstentions, decodeVoters("abstentions", row.GetValidators()))
	}
	table.repeatedBy = decodeBitmap("repeated_by", votes.GetRepeatedBy())
	if !table.repeatedBy.Subtract(voters).IsEmpty() {
		firstError = cmp.Or(firstError, errors.New("repeated_by has a validator without a verdict"))
	}
	for index, row := range votes.GetCitations() {
		citedBy := decodeBitmap("cited_by", row.GetCitedBy())
		var verdictVoters validatorset.Set
		switch row.GetVerdict() {
		case pb.Verdict_VERDICT_ENDORSE:
			verdictVoters = table.endorsedBy
		case pb.Verdict_VERDICT_REJECT:
			verdictVoters = table.rejectedBy
		}
		if !citedBy.Subtract(verdictVoters).IsEmpty() {
			firstError = cmp.Or(firstError, fmt.Errorf("citation row %d has verdict %v, but is cited by a validator without that verdict", index, row.GetVerdict()))
		}
		table.citations[index] = policy.CitationSupport{
			Verdict:     row.GetVerdict(),
			Obligation:  row.GetCitation().GetObligation(),
			CitedBy:     citedBy,
			ConfirmedBy: decodeBitmap("confirmed_by", row.GetConfirmedBy()),
		}
	}
	return table, firstError
}

// findVoters returns the validators that endorse, reject or confirm.
func (t *voteTable) findVoters() validatorset.Set {
	voters := t.endorsedBy.Union(t.rejectedBy)
	for index := range t.citations {
		voters = voters.Union(t.citations[index].ConfirmedBy)
	}
	return voters
}

// IsCountedVote reports whether table has the validator's verdict, and for an abstention its reason.
func IsCountedVote(table *pb.VoteTable, validator int, vote *pb.Vote) bool {
	hasValidator := func(bitmap []byte) bool {
		set, err := validatorset.Decode(bitmap, validatorset.MaxValidators)
		return err == nil && validator < validatorset.MaxValidators && set.Contains(validator)
	}
	switch vote.GetVerdict() {
	case pb.Verdict_VERDICT_ENDORSE:
		return hasValidator(table.GetEndorsedBy())
	case pb.Verdict_VERDICT_REJECT:
		return hasValidator(table.GetRejectedBy())
	case pb.Verdict_VERDICT_ABSTAIN:
		return slices.ContainsFunc(table.GetAbstentions(), func(row *pb.AbstentionRow) bool {
			return row.GetReason() == vote.GetAbstentionReason() && hasValidator(row.GetValidators())
		})
	default:
		return false
	}
}
