package collection

import (
	"context"
	"errors"
	"iter"
	"maps"
	"testing"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// newFailingSearch returns escalations at the indexes 4 and 5, and ends the search for labels with labelError.
func newFailingSearch(labelError error) searchFunc {
	return func(_ context.Context, query *pb.SearchQuery, _ uint64) iter.Seq2[*verify.Decision, error] {
		return func(yield func(*verify.Decision, error) bool) {
			if query.GetOutcome() == pb.Outcome_OUTCOME_LABELLED {
				yield(nil, labelError)
			} else if query.GetOutcome() == pb.Outcome_OUTCOME_ESCALATED && yield(&verify.Decision{Index: 4}, nil) {
				yield(&verify.Decision{Index: 5}, nil)
			}
		}
	}
}

func TestExportOmitsEntriesThatRetentionDeletesDuringItsSearches(t *testing.T) {
	getFirstRetainedIndex := func() uint64 { return 5 }
	truths, err := Export{}.findTruths(t.Context(), newFailingSearch(client.ErrIncompleteSearch), getFirstRetainedIndex)
	if expected := map[uint64]string{5: directoryUnlabelled}; err != nil || !maps.Equal(truths, expected) {
		t.Errorf("truths are %v with error %v, expected %v", truths, err, expected)
	}
	if _, err := (Export{}).findTruths(t.Context(), newFailingSearch(client.ErrPermission), getFirstRetainedIndex); !errors.Is(err, client.ErrPermission) {
		t.Errorf("error is %v, expected %v", err, client.ErrPermission)
	}
}

func TestExportTakesNoLabelFromATeam(t *testing.T) {
	searchDenials := func(_ context.Context, query *pb.SearchQuery, _ uint64) iter.Seq2[*verify.Decision, error] {
		return func(yield func(*verify.Decision, error) bool) {
			for index, team := range []string{"", "pay"} {
				action := &pb.Action{Body: &pb.Action_Resolution{Resolution: &pb.Resolution{EscalationIndex: uint64(index), Team: team}}}
				if query.GetOutcome() != pb.Outcome_OUTCOME_RESOLVED_DENIED || !yield(&verify.Decision{Entry: &pb.Entry{Governance: &pb.Governance{Action: action}}}, nil) {
					return
				}
			}
		}
	}
	truths, err := Export{}.findTruths(t.Context(), searchDenials, nil)
	if expected := map[uint64]string{0: truthInvalid, 1: directoryUnlabelled}; err != nil || !maps.Equal(truths, expected) {
		t.Errorf("truths are %v with error %v, expected %v", truths, err, expected)
	}
}
