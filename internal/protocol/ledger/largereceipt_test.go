package ledger

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// draftLargeLabel returns the encoded label of a commit in which each of citerCount validators cites its own locations, of the maximum number and length.
func draftLargeLabel(t *testing.T, citerCount int) (*harness, []byte) {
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
	return h, signing.Marshal(governance.AbridgeReceipt(h.draftLabel(0)))
}

// orderBallotAction executes a block with a new ballot of validator 1, and returns that ballot.
func (h *harness) orderBallotAction(signedAction []byte) *pb.SignedBallot {
	body := &pb.Ballot{Validator: 1, Sequence: h.height + 1, TimestampMs: h.nowMs, SignedAction: signedAction}
	signed := ballot.Sign(h.Log.Committee.Scope, h.Validators[1], body, nil)
	h.extraBallots = append(h.extraBallots, signed)
	h.executeBlock(0)
	return signed
}

func TestCommitWith800LongCitationsIsLabelled(t *testing.T) {
	h, label := draftLargeLabel(t, 50)
	h.orderBallotAction(h.ledger.EncodeBallotAction(1, label))
	requireEqual(t, "entry count", len(h.entries), 2)
}

func TestCommitThatExceedsABallotIsLabelled(t *testing.T) {
	h, label := draftLargeLabel(t, validatorCount)
	abandoned := h.orderBallotAction(h.ledger.EncodeBallotAction(1, make([]byte, len(label))))
	h.orderBallotAction(h.ledger.EncodeBallotAction(1, label))
	h.extraBallots = append(h.extraBallots, abandoned)
	h.executeBlock(0)
	requireEqual(t, "entry count before the last part", len(h.entries), 1)
	h.orderBallotAction(h.ledger.EncodeBallotAction(1, label))
	requireEqual(t, "entry count", len(h.entries), 2)
	requireEqual(t, "harmful", h.entries[1].Entry.GetGovernance().GetAction().GetLabel().GetHarmful(), true)
}

func TestActionPartsAreBoundedByVersionSizeAndTime(t *testing.T) {
	require.SkipIfShort(t)
	h, oversized := newHarness(t), make([]byte, 2*governance.MaxActionWithReceiptBytes)
	countStoredBytes := func() int { return len(h.ledger.validators[1].actionPrefix.GetData()) }
	h.blockVersion = version2
	h.orderBallotAction(h.ledger.EncodeBallotAction(1, oversized))
	requireEqual(t, "stored bytes in version 2", countStoredBytes(), 0)
	h.blockVersion = version6
	for range len(oversized) / actionPartBytes {
		h.orderBallotAction(h.ledger.EncodeBallotAction(1, oversized))
	}
	requireEqual(t, "stored bytes", countStoredBytes(), governance.MaxActionWithReceiptBytes)
	h.runFor(actionPrefixLifetimeMs)
	requireEqual(t, "stored bytes after the lifetime", countStoredBytes(), 0)
}
