package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// dissenters exceed the rejection budget of the first lineage.
var dissenters = firstLineage.Subtract(validatorset.New(0, 8))

// confirmRequested requires that result requests confirmations for ids and decides nothing. It returns the result of the block with them.
func (h *harness) confirmRequested(result *Result, ids ...signing.Digest) *Result {
	h.t.Helper()
	requireEqual(h.t, "entry count before the confirmations", len(result.Entries), 0)
	requireIDs(h.t, "NeedConfirmation", result.NeedConfirmation, ids...)
	for _, id := range ids {
		h.queueConfirmations(newSpan(1, 8), id)
	}
	return h.executeBlock(20)
}

func TestCommitWaitsForTheConfirmationOfOrderedDissent(t *testing.T) {
	h := newHarness(t)
	h.applyAction(h.signWaiver("lineage-0", 3_600_000))
	id := h.startVoting("key", "network")
	h.queueDistinctVotes(dissenters, id, newRejection)
	h.queueDistinctVotes(validatorset.New(1), id, newEndorsement)
	h.queueVote(everyone.Subtract(dissenters).Subtract(validatorset.New(1)), id, newEndorsement(""))
	result := h.executeBlock(20)
	requireEqual(t, "first unconfirmed verdict", h.requirePending(id).ListUnconfirmed(2)[0].Verdict, pb.Verdict_VERDICT_REJECT)
	h.requireDecision(h.confirmRequested(result, id), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
}

func (h *harness) queueRefutations(validators validatorset.Set, id signing.Digest, rejecters validatorset.Set) {
	var statement ballot.Statement
	for rejecter := range rejecters.All() {
		statement.Confirmations = append(statement.Confirmations, ballot.NewRefutation(rejecter))
	}
	h.queueStatement(validators, id, statement)
}

// orderUnconfirmedDissent returns a proposal that commits unless the rejections of all dissenters are valid.
// That needs a waiver, because otherwise the lineage misses its minimum.
func (h *harness) orderUnconfirmedDissent() signing.Digest {
	h.applyAction(h.signWaiver("lineage-0", 3_600_000))
	id := h.startVoting("key", "network")
	h.queueDistinctVotes(dissenters, id, newRejection)
	h.queueVote(everyone.Subtract(dissenters), id, newEndorsement(""))
	h.executeBlock(0)
	return id
}

func TestCommitWaitsForSlowConfirmationsOfOrderedDissent(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	id := h.orderUnconfirmedDissent()
	for range 2 { // Repeated refutations of f liars prove nothing.
		h.queueRefutations(newSpan(1, 1+h.Log.ByzantineCount), id, validatorset.NewRange(validatorset.MaxValidators))
		h.executeBlock(0)
	}
	h.runFor((MaxDeadlineFactor + 1) * h.Log.Parameters.GetDecisionDeadlineMs())
	h.requirePending(id)
	requests := slices.Concat(h.executeBlock(confirmationRepeatMs/2).NeedConfirmation, h.executeBlock(confirmationRepeatMs/2).NeedConfirmation)
	requireIDs(t, "NeedConfirmation", requests, id)
	h.queueConfirmations(newSpan(9, 16), id)
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
}

func TestRedactionLimitsTheWaitForConfirmations(t *testing.T) {
	h := newHarness(t)
	id := h.orderUnconfirmedDissent()
	redactBundle := func(index uint64, manifestDigest []byte) {
		itemDigest := signing.Hash("item", manifestDigest)
		decision := &pb.Decision{SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{ManifestDigest: manifestDigest}}, Encoding: &pb.Encoding{ShardRoot: manifestDigest}}
		draft := require.Value(h.ledger.GetGovernance().DraftRedaction("", [][]byte{itemDigest[:]}, &pb.Entry{Index: index, Decision: decision}))
		h.applyAction(h.SignAction(draft.GetAction(), "operator-0", "operator-1"))
	}
	redactBundle(0, id[:])
	h.runFor(2 * h.Log.Parameters.GetDecisionDeadlineMs())
	redactBundle(1, h.requirePending(id).Header.GetSignedProposal().GetProposal().GetManifestDigest())
	requireEqual(t, "escalation reason", h.entries[len(h.entries)-1].Entry.GetDecision().GetEscalationReason(), pb.EscalationReason_ESCALATION_REASON_REVOKED)
}

func TestRefutedRejectionsDelayNoCommit(t *testing.T) {
	h := newHarness(t)
	id := h.orderUnconfirmedDissent()
	h.queueRefutations(newSpan(1, 1+h.Log.ByzantineCount), id, validatorset.New(16))
	h.executeBlock(0)
	h.requirePending(id)
	h.queueRefutations(validatorset.New(9), id, validatorset.New(16))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestQuarantineRemovesRefutations(t *testing.T) {
	h := newHarness(t)
	id := h.orderUnconfirmedDissent()
	h.queueRefutations(newSpan(1, 1+h.Log.ByzantineCount), id, validatorset.New(16))
	h.executeBlock(0)
	h.applyAction(h.draftCalibratedChange(newQuarantine("validator-5")))
	h.queueRefutations(validatorset.New(5, 9), id, validatorset.New(16))
	h.executeBlock(0)
	h.requirePending(id)
	h.queueRefutations(validatorset.New(10), id, validatorset.New(16))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestRefutationsHaveNoEffectInVersion2(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = version2
	id := h.startVoting("key", "network")
	h.queueDistinctVotes(dissenters, id, newRejection)
	h.queueRefutations(everyone, id, dissenters)
	h.executeBlock(0)
	requireEqual(t, "refutation count", len(h.requirePending(id).proposal.refutations), 0)
}

func TestUnconfirmedRejectionsWithinTheBudgetDelayNoCommit(t *testing.T) {
	h := newHarness(t)
	id, liars := h.startVoting("key", "network"), dissenters.Subtract(validatorset.New(16))
	h.queueDistinctVotes(liars, id, newRejection)
	h.queueVote(everyone.Subtract(liars), id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestBacklogLastsUntilItsEndorsementsAreConfirmed(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueVote(newSpan(0, 25), id, newEndorsement(""))
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs())
	// The 19 remaining validators reach the threshold only together with these 20.
	h.queueDistinctVotes(newSpan(25, 45), id, newEndorsement)
	h.runFor(2 * h.Log.Parameters.GetResponsiveWindowMs())
	h.requirePending(id)
	h.queueDistinctVotes(newSpan(45, validatorCount), id, newEndorsement)
	h.requireDecision(h.confirmRequested(h.executeBlock(20), id), committed, 0)
}

func TestBacklogOfAHarmfulProposalEndsInARefusal(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs())
	h.queueDistinctVotes(newSpan(0, 20), id, newRejection)
	h.requireDecision(h.confirmRequested(h.executeBlock(20), id), refused, 0)
}

func TestCanariesRequestTheirConfirmationsTogether(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	endorsed, rejected, confirmed := h.startVoting("endorsed", "a"), h.startVoting("rejected", "b"), h.startVoting("confirmed", "c")
	h.queueDistinctVotes(everyone, endorsed, newEndorsement)
	h.queueDistinctVotes(everyone, rejected, newRejection)
	h.queueVote(everyone, confirmed, newRejection(""))
	var outcomes []pb.Outcome
	for _, entry := range h.confirmRequested(h.executeBlock(20), endorsed, rejected).Entries {
		outcomes = append(outcomes, entry.Entry.GetDecision().GetCanaryOutcome())
	}
	requireEqual(t, "list of canary outcomes", fmt.Sprint(outcomes), fmt.Sprint([]pb.Outcome{committed, refused, refused}))
}
