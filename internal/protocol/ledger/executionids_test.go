package ledger

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	executionIDUsed      = pb.ClaimDenial_CLAIM_DENIAL_EXECUTION_ID_USED
	executionIDOverruled = pb.ClaimDenial_CLAIM_DENIAL_EXECUTION_ID_OVERRULED
)

// setCallID sets the claim ID of signExclusiveClaim.
func setCallID(source *pb.Proposal) { source.ExecutionId = "call" }

func (h *harness) commitExecution(executionID string) uint64 {
	h.t.Helper()
	name := fmt.Sprint("change-", len(h.entries))
	source := newProposal(name, name)
	source.ExecutionId = executionID
	id := h.admitAttempt(0, h.newAttempt(source, 60_000))
	h.queueEvidence(id)
	h.executeBlock(0)
	h.queueVote(h.online, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	return uint64(len(h.entries) - 1)
}

// V5-491.
func TestExclusiveGrantDeniesForeignClaims(t *testing.T) {
	for _, kind := range []pb.ClaimKind{resultApplied, resultFailed, pb.ClaimKind_CLAIM_KIND_UNSENT} {
		t.Run(kind.String(), func(t *testing.T) {
			h := newExecutionHarness(t)
			first, second, unrelated := h.commitExecution("call"), h.commitExecution("call"), h.commitExecution("other")
			grant := h.requireExclusive(accepted, acquireKind, nil, first)
			requireEqual(t, "blocking index", h.requireClaim(executionIDUsed, "executor", second).GetBlockingIndex(), *grant)
			result := h.requireExclusive(accepted, kind, grant, first)
			h.requireClaim(executionIDUsed, proposerName, second, unrelated)
			h.runFor(3 * executionWindowMs)
			approval := h.approveEscalation(h.escalateChange("zone", setCallID))
			h.requireClaim(executionIDUsed, "executor", approval)
			h.requireClaim(accepted, "executor", h.commitExecution("other"))
			h.requireExclusive(accepted, acquireKind, result, approval)
		})
	}
}

func TestForeignGrantUsesTheExecutionID(t *testing.T) {
	h := newExecutionHarness(t)
	other, first, second := h.commitExecution("other"), h.commitExecution("call"), h.commitExecution("call")
	h.requireClaim(executionIDUsed, "executor", first, second)
	h.requireClaim(accepted, "executor", other, first)
	grant := uint64(len(h.entries) - 1)
	h.requireClaim(executionIDUsed, "executor", second)
	requireEqual(t, "blocking index", *h.requireExclusive(keyClosed, acquireKind, nil, second), grant)
	h.requireExclusive(keyClosed, acquireKind, nil)
	h.requireExclusive(keyNotClaimed, pb.ClaimKind_CLAIM_KIND_UNSENT, &grant, first)
	h.requireAnswer(accepted, resultFailed, "executor", other, first)
	h.requireClaim(alreadyClaimed, "executor", other, first) // The holder's retry passes.

	h.requireExclusive(alreadyClaimed, acquireKind, &grant, first)
	h.requireExclusive(accepted, acquireKind, &grant, second) // A recurring call names the grant.
	h.requireClaim(executionIDUsed, "executor", other, first)
	h.requireAnswer(accepted, resultApplied, "executor", other, first)
}

func TestClaimWithTheExecutionIDMustBeExclusive(t *testing.T) {
	h := newExecutionHarness(t)
	index := h.commitExecution("run") // It is the claim ID of signClaim.
	h.requireClaim(executionIDUsed, proposerName, index)
	h.requireExclusive(accepted, acquireKind, nil, index) // This exclusive claim has another ID, so it is foreign.
	h.requireClaim(executionIDUsed, "executor", h.commitExecution("run"))
}

func TestOverrulingDeniesForeignClaims(t *testing.T) {
	for name, draftAction := range map[string]func(*harness) *pb.SignedAction{
		"denial": func(h *harness) *pb.SignedAction {
			return h.draftResolution(h.escalateChange("zone", setCallID), false)
		},
		"withdrawal": func(h *harness) *pb.SignedAction { return h.draftWithdrawal(h.commitExecution("call")) },
		"label":      func(h *harness) *pb.SignedAction { return h.draftLabel(h.escalateChange("zone", setCallID)) },
		"withdrawn approval": func(h *harness) *pb.SignedAction {
			return h.draftWithdrawal(h.approveEscalation(h.escalateChange("zone", setCallID)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newExecutionHarness(t)
			earlier, unrelated := h.commitExecution("call"), h.commitExecution("other")
			h.applyAction(draftAction(h))
			actionIndex := uint64(len(h.entries) - 1)
			for _, index := range []uint64{earlier, h.commitExecution("call")} {
				denial := h.requireClaim(executionIDOverruled, "executor", index)
				requireEqual(t, "withdrawal index", denial.GetWithdrawalIndex(), actionIndex)
			}
			h.requireClaim(accepted, "executor", unrelated)
		})
	}
}

func TestExecutionIDNeedsTheGatewayRole(t *testing.T) {
	h, source := newHarness(t), newProposal("key", "network")
	setCallID(source)
	h.requireIgnored(0, h.newAttempt(source, 60_000), ErrInvalidAttempt)
}

// Release 0.5 skipped a ballot with an unknown field, and dropped such a field from an action.
func TestVersion5BlockIgnoresLaterProposalFields(t *testing.T) {
	for name, setField := range map[string]func(*pb.Proposal){
		"execution_id":   setCallID,
		"proposed_at_ms": func(source *pb.Proposal) { source.ProposedAtMs = startTimeMs },
	} {
		t.Run(name, func(t *testing.T) {
			h := newEmptyHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock))
			h.blockVersion = version5
			h.executeBlock(0)
			source := newProposal("key", "network")
			setField(source)
			h.queueAttempt(0, h.newAttempt(source, 60_000))
			result := h.executeBlock(0)
			requireEqual(t, "number of attempts", len(result.Admitted)+len(result.Ignored), 0)

			signed := proto.CloneOf(h.draftResolution(h.escalateChange("zone"), true))
			setField(signed.GetAction().GetResolution().GetProposal())
			setField(signed.GetReceipt().GetEntry().GetDecision().GetSignedProposal().GetProposal())
			h.queueAction(1, signed)
			requireEqual(t, "number of entries", len(h.executeBlock(0).Entries), 1)
		})
	}
}
