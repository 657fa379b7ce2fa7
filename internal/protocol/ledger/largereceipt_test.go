package ledger

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// labelLargeCommit labels a commit in which each of citerCount validators cites its own locations, of the maximum number and length.
func labelLargeCommit(t *testing.T, citerCount int) error {
	h := newHarness(t, func(source *pb.Genesis) {
		for _, policy := range source.GetConfiguration().GetPolicies() {
			for len(policy.Obligations) < justification.MaxObligations {
				obligation := proto.CloneOf(policy.Obligations[0])
				obligation.Name = fmt.Sprint("obligation-", len(policy.Obligations))
				policy.Obligations = append(policy.Obligations, obligation)
			}
		}
	})
	id := h.startVoting("key", "network")
	for validator := range validatorCount {
		vote := &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}
		for index := range uint32(justification.MaxObligations) {
			vote.Citations = append(vote.Citations, &pb.Citation{Obligation: index + 1, Item: 1, Location: fmt.Sprintf("/%0*d", justification.MaxLocationLength-1, validator%citerCount)})
		}
		h.queueVote(validatorset.New(validator), id, vote)
	}
	h.executeBlock(0)
	for h.ledger.CountPending() > 0 && h.height < 30 {
		for validator := range h.Log.ByzantineCount + 1 {
			unconfirmed := h.requirePending(id).ListUnconfirmed(validator)
			h.queueStatement(validatorset.New(validator), id, ballot.Statement{Confirmations: unconfirmed[:min(len(unconfirmed), 64)]})
		}
		h.executeBlock(0)
	}
	requireEqual(t, "outcome", h.entries[0].Entry.GetDecision().GetOutcome(), committed)
	h.queueAction(1, governance.AbridgeReceipt(h.draftLabel(0)))
	if len(h.executeBlock(0).Entries) == 0 {
		return errors.New("label made no entry")
	}
	return nil
}

func TestCommitWith800LongCitationsIsLabelled(t *testing.T) {
	require.NoError(t, labelLargeCommit(t, 50))
}

func TestCommitThatExceedsABallotIsLabelled(t *testing.T) {
	knownbug.ExpectFailure(t, "N42", labelLargeCommit(t, validatorCount))
}
