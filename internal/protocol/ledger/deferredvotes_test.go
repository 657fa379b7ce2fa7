package ledger

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const unrecordedDissent = pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT

func addRationale(vote *pb.Vote) *pb.Vote {
	vote = proto.CloneOf(vote)
	vote.RationaleDigest = bytes.Repeat([]byte{byte(vote.GetVerdict())}, digestBytes)
	return vote
}

func decodeVoters(bitmap []byte) validatorset.Set {
	return require.Value(validatorset.Decode(bitmap, validatorset.MaxValidators))
}

func (c *chain) queueDeferred(voters validatorset.Set, id signing.Digest, vote *pb.Vote) {
	c.queueBatches(voters, 100)
	c.queueVote(voters, id, addRationale(vote))
}

// orderDeferred executes a block that must decide nothing, and returns its batches in the order of their authors.
func (h *harness) orderDeferred(voters validatorset.Set, id signing.Digest, vote *pb.Vote) []OrderedRationales {
	h.t.Helper()
	h.queueDeferred(voters, id, vote)
	result := h.executeBlock(0)
	requireEqual(h.t, "count of entries before the batches are durable", len(result.Entries), 0)
	return result.Rationales.Admitted
}

func (c *chain) queueInline(voters validatorset.Set, id signing.Digest, vote *pb.Vote) {
	for voter := range voters.All() {
		c.getQueuedRationales(voter).ciphertexts = []byte("ciphertext")
	}
	c.queueVote(voters, id, addRationale(vote))
}

func (h *harness) requireDeferral(id signing.Digest, validator int, verdict pb.Verdict, isDeferred, isAttached bool) {
	h.t.Helper()
	attempt := h.requirePending(id)
	requireEqual(h.t, "ordered verdict", attempt.GetVerdict(validator), verdict)
	requireEqual(h.t, "IsVoteDeferred", attempt.IsVoteDeferred(validator), isDeferred)
	requireEqual(h.t, "AwaitsRationales", attempt.AwaitsRationales(validator), isAttached)
}

func (h *harness) runUntilEntry(timeoutMs int64) (result *Result) {
	for result = h.executeBlock(0); len(result.Entries) == 0 && timeoutMs > 0; timeoutMs -= maxClockStepMs {
		result = h.executeBlock(maxClockStepMs)
	}
	return result
}

func TestVotesCountOnceTheirBatchesAreDurable(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueDeferred(validatorset.New(63), id, newEndorsement("/only-deferred"))
	batches := h.orderDeferred(newSpan(0, 63), id, newEndorsement(""))
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_ENDORSE, true, true)
	requireEqual(t, "count of entries below the threshold", len(h.makeDurable(batches[:48]...).Entries), 0)
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_ENDORSE, false, false)

	h.requireDecision(h.makeDurable(batches[48:60]...), committed, 0)
	votes := h.entries[0].Entry.GetDecision().GetVotes()
	requireEqual(t, "endorsers", decodeVoters(votes.GetEndorsedBy()), newSpan(0, 60))
	requireEqual(t, "count of citation rows", len(votes.GetCitations()), 4)
	requireEqual(t, "count of entries after late batches", len(h.makeDurable(batches[60:]...).Entries), 0)
}

func TestOnlyVotesWithARationaleAreDeferred(t *testing.T) {
	h := newHarness(t)
	var ids []signing.Digest
	for _, name := range []string{"shared", "own", "abstention", "none", "shared again"} {
		ids = append(ids, h.startVoting(name, name))
	}
	voter, shared := validatorset.New(0), signing.Hash("shared")
	h.queueStatement(voter, ids[0], ballot.Statement{Vote: newEndorsement(""), SharedRationale: &shared})
	h.queueVote(voter, ids[1], addRationale(newEndorsement("")))
	h.queueVote(voter, ids[2], newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT))
	h.queueVote(voter, ids[3], newEndorsement(""))
	h.queueStatement(voter, ids[4], ballot.Statement{Vote: newEndorsement(""), SharedRationale: &shared})
	h.admitBatch(0, 100)
	for index, isDeferred := range []bool{true, true, false, false, true} {
		requireEqual(t, "IsVoteDeferred", h.requirePending(ids[index]).IsVoteDeferred(0), isDeferred)
	}
}

func TestDeferredVoteSupportsNoCitation(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueVote(newSpan(0, 48), id, newEndorsement(""))
	h.queueVote(validatorset.New(48), id, newEndorsement("/rare"))
	h.orderDeferred(newSpan(49, 64), id, newEndorsement("/rare"))
	requireEqual(t, "unconfirmed location", h.requirePending(id).ListUnconfirmed(0)[0].Citation.GetLocation(), "/rare")
	h.queueConfirmations(newSpan(0, 5), id)
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestInlineRepetitionCountsAtOnce(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.orderDeferred(newSpan(0, 10), id, newEndorsement(""))
	h.queueInline(newSpan(0, 49), id, newEndorsement(""))
	votes := h.requireDecision(h.executeBlock(0), committed, 0).GetVotes()
	requireEqual(t, "repeated_by", decodeVoters(votes.GetRepeatedBy()), newSpan(0, 10))
}

func TestRepeatedVoteCountsWithAnyOfItsBatches(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	first := h.orderDeferred(newSpan(0, 49), id, newEndorsement(""))
	second := h.orderDeferred(newSpan(0, 49), id, newEndorsement(""))
	h.requireDecision(h.makeDurable(slices.Concat(first[:20], second[20:])...), committed, 0)
}

func TestEachBatchOfOneAuthorInABlockReleasesItsOwnVotes(t *testing.T) {
	h := newHarness(t)
	first, second := h.startVoting("first", "first"), h.startVoting("second", "second")
	h.queueDeferred(validatorset.New(0), first, newEndorsement(""))
	h.extraBallots = append(h.extraBallots, h.signBallot(0, h.height, h.nowMs))
	h.makeDurable(h.orderDeferred(validatorset.New(0), second, newEndorsement(""))[1])
	h.requireDeferral(first, 0, pb.Verdict_VERDICT_ENDORSE, true, true)
	h.requireDeferral(second, 0, pb.Verdict_VERDICT_ENDORSE, false, false)
}

func TestVoteOfAnIgnoredOrExpiredBatchWaitsForItsRepetition(t *testing.T) {
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.EvidenceTimeoutMs = 1_000 }))
	id := h.startVoting("key", "network")
	h.queueDeferred(validatorset.New(0), id, newEndorsement(""))
	h.rationales[0].batch = []byte("malformed")
	h.orderDeferred(validatorset.New(1), id, newEndorsement(""))
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_ENDORSE, true, false)
	h.runFor(1_000)
	h.requireDeferral(id, 1, pb.Verdict_VERDICT_ENDORSE, true, false)
	h.makeDurable(h.admitBatch(1, 100))
	h.requireDeferral(id, 1, pb.Verdict_VERDICT_ENDORSE, true, false)
	h.makeDurable(h.orderDeferred(newSpan(0, 2), id, newEndorsement(""))...)
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_ENDORSE, false, false)
	h.requireDeferral(id, 1, pb.Verdict_VERDICT_ENDORSE, false, false)
}

func TestDeferredVerdictIsFinal(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.orderDeferred(validatorset.New(0), id, newRejection(""))
	h.queueInline(validatorset.New(0), id, newEndorsement(""))
	h.executeBlock(0)
	h.makeDurable(h.orderDeferred(validatorset.New(0), id, newEndorsement(""))...)
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_REJECT, true, true)
	h.queueVote(newSpan(1, 64), id, newEndorsement(""))
	votes := h.requireDecision(h.executeBlock(0), committed, 0).GetVotes()
	requireEqual(t, "endorsers", decodeVoters(votes.GetEndorsedBy()), newSpan(1, 64))
}

func TestBatchOfAnAbstentionDoesNotReleaseTheVerdictThatReplacesIt(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	abstained := h.orderDeferred(newSpan(0, 2), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT))
	h.orderDeferred(validatorset.New(0), id, newEndorsement(""))
	h.makeDurable(abstained...)
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_ENDORSE, true, true)
	h.requireDeferral(id, 1, pb.Verdict_VERDICT_ABSTAIN, false, false)
}

// orderDeferredDissent returns a proposal that commits unless the deferred rejections of all dissenters count.
func (h *harness) orderDeferredDissent() (signing.Digest, []OrderedRationales) {
	h.applyAction(h.signWaiver("lineage-0", 3_600_000))
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(dissenters), id, newEndorsement(""))
	return id, h.orderDeferred(dissenters, id, newRejection(""))
}

func TestDeferredRejectionsCountAgainstTheBudget(t *testing.T) {
	h := newHarness(t)
	id, batches := h.orderDeferredDissent()
	h.runFor(2 * h.Log.Parameters.GetResponsiveWindowMs())
	h.requirePending(id)
	h.requireDecision(h.makeDurable(batches...), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
}

func TestRejectionsThatNeverBecomeDurableEscalateAtTheDeadline(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	id, _ := h.orderDeferredDissent()
	changeID, startMs := h.requirePending(id).GetDraw().ChangeID, h.nowMs
	decision := h.requireDecision(h.runUntilEntry(2*h.Log.Parameters.GetDecisionDeadlineMs()), escalated,
		unrecordedDissent)
	requireEqual(t, "waiting time", h.nowMs-startMs, h.Log.Parameters.GetDecisionDeadlineMs())
	requireEqual(t, "rejecters", decodeVoters(decision.GetVotes().GetRejectedBy()), validatorset.Set{})
	requireEqual(t, "cooldown count", h.ledger.cooldown.getCount(changeID), 1)
}

func TestRefutedDeferredRejectionDelaysNoCommit(t *testing.T) {
	h := newHarness(t)
	id, _ := h.orderDeferredDissent()
	h.queueRefutations(newSpan(1, 2+h.Log.ByzantineCount), id, validatorset.New(16))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestDeferredRejectionWithinTheBudgetDelaysNoCommit(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueDeferred(validatorset.New(0), id, newRejection(""))
	h.queueVote(newSpan(1, 64), id, newEndorsement(""))
	requireEqual(t, "count of rejecters",
		len(h.requireDecision(h.executeBlock(0), committed, 0).GetVotes().GetRejectedBy()), 0)
}

func TestDeferredDissentStartsACooldown(t *testing.T) {
	require.SkipIfShort(t)
	uncertain := newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
	for _, dissent := range []*pb.Vote{newRejection(""), uncertain} {
		h := newHarness(t, editParameters(setShortTimeouts))
		id := h.admitAttempt(0, h.newAttempt(newProposal("key", "network"), 5_000))
		h.queueEvidence(id)
		h.orderDeferred(newSpan(0, 1+h.Log.ByzantineCount), id, dissent)
		changeID := h.requirePending(id).GetDraw().ChangeID
		result := h.runUntilEntry(2 * MaxDeadlineFactor * h.Log.Parameters.GetDecisionDeadlineMs())
		requireEqual(t, "size of the vote table", proto.Size(h.requireDecision(result, escalated,
			pb.EscalationReason_ESCALATION_REASON_DEADLINE).GetVotes()), 0)
		requireEqual(t, "cooldown count", h.ledger.cooldown.getCount(changeID), 1)
	}
}

func TestQuarantineRemovesADeferredVote(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	batches := h.orderDeferred(validatorset.New(5), id, newEndorsement(""))
	h.applyAction(h.draftCalibratedChange(newQuarantine("validator-5")))
	h.makeDurable(batches...)
	h.requireDeferral(id, 5, pb.Verdict_VERDICT_UNSPECIFIED, false, false)
}

func TestStageWidensPastMembersWhoseBatchesNeverBecomeDurable(t *testing.T) {
	h := startHarness(t, genesistest.NewWithPanels(validatorCount, signingtest.Verifier{}, snapshotEveryBlock))
	id := h.startVoting("key", "network")
	members := h.requirePending(id).GetPanel().Members
	h.executeBlock(20)
	h.makeDurable(h.orderDeferred(members, id, newEndorsement(""))[5:]...)
	var widened []signing.Digest
	for range 10 {
		widened = append(widened, h.executeBlock(20).Widened...)
	}
	requireIDs(t, "attempts widened within 200 ms", widened, id)
}

func TestDeadlineWaitsOnceForDeferredEndorsementsThatWouldCommit(t *testing.T) {
	require.SkipIfShort(t)
	for _, isRepeatedInline := range []bool{true, false} {
		h := newHarness(t)
		id := h.startVoting("key", "network")
		h.queueVote(newSpan(0, 47), id, newEndorsement(""))
		h.queueVote(newSpan(49, 62), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
		h.runFor(h.Log.Parameters.GetDecisionDeadlineMs() - 100)
		h.orderDeferred(newSpan(47, 49), id, newEndorsement(""))
		h.runFor(deferralGraceMs - 100)
		h.orderDeferred(newSpan(47, 49), id, newEndorsement(""))
		if isRepeatedInline {
			h.queueInline(newSpan(47, 49), id, newEndorsement(""))
			h.requireDecision(h.executeBlock(100), committed, 0)
		} else {
			h.requireDecision(h.executeBlock(100), escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
		}
	}
}

func TestDeferredEndorsementsOutlastTheLongestBacklog(t *testing.T) {
	h := newHarness(t, editParameters(setShortTimeouts))
	id := h.admitAttempt(0, h.newAttempt(newProposal("key", "network"), 5_000))
	h.queueEvidence(id)
	h.executeBlock(0)
	h.runFor(MaxDeadlineFactor*h.Log.Parameters.GetDecisionDeadlineMs() - 100)
	batches := h.orderDeferred(everyone, id, newEndorsement(""))
	h.runFor(1_000)
	h.requireDecision(h.makeDurable(batches...), committed, 0)
}

func TestLeaderCannotOrderInlineVotesWithoutTheirCiphertexts(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueInline(validatorset.New(0), id, newEndorsement(""))
	signed := h.signBallot(0, h.height+1, h.nowMs)
	h.extraBallots = append(h.extraBallots, ballot.StripCiphertexts(signed))
	h.executeBlock(0)
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_UNSPECIFIED, false, false)
	h.extraBallots = append(h.extraBallots, signed)
	h.executeBlock(0)
	h.requireDeferral(id, 0, pb.Verdict_VERDICT_ENDORSE, false, false)
}

// An author that has lost its vote judges again. If it then rejects, its endorsement stays deferred.
func TestValidatorsWithDeferredVotesFormNoBacklog(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	id, startMs := h.startVoting("key", "network"), h.nowMs
	h.queueVote(newSpan(0, 48), id, newEndorsement(""))
	h.orderDeferred(newSpan(48, 64), id, newEndorsement(""))
	deadlineMs := h.Log.Parameters.GetDecisionDeadlineMs()
	h.requireDecision(h.runUntilEntry(2*deadlineMs), escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
	requireEqual(t, "waiting time", h.nowMs-startMs, deadlineMs)
}

func TestBacklogCountsOnRecentDeferredEndorsements(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.runFor(h.Log.Parameters.GetDecisionDeadlineMs())
	batches := h.orderDeferred(newSpan(0, 40), id, newEndorsement(""))
	h.runFor(1_000)
	h.queueVote(newSpan(40, 64), id, newEndorsement(""))
	h.requireDecision(h.makeDurable(batches...), committed, 0)
}
