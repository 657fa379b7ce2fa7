package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func (h *harness) checkAdmission(attempt *pb.Attempt) error {
	return h.ledger.CheckAdmission(attempt.GetSignedProposal(), signing.HashProposal(attempt.GetSignedProposal().GetProposal()))
}

func TestMalformedAttemptsAreIgnored(t *testing.T) {
	h := newHarness(t)
	for name, edit := range map[string]func(*pb.Attempt){
		"no proposal":      func(a *pb.Attempt) { a.SignedProposal = nil },
		"client signature": func(a *pb.Attempt) { a.SignedProposal.Signature[0]++ },
		"unsigned expiry":  func(a *pb.Attempt) { a.SignedProposal.ExpiresAtMs++ },
		"empty encoding":   func(a *pb.Attempt) { a.Encoding = &pb.Encoding{} },
		"short shard root": func(a *pb.Attempt) { a.Encoding.ShardRoot = []byte{1} },
		"empty bundle":     func(a *pb.Attempt) { a.Encoding.PackedSize = 0 },
		"oversized bundle": func(a *pb.Attempt) { a.Encoding.PackedSize = 20 << 20 },
		"no policy":        func(a *pb.Attempt) { a.PolicyDigest = nil },
		"other policy":     func(a *pb.Attempt) { a.PolicyDigest = h.Log.FindDomain("access").GetPolicyDigest() },
	} {
		t.Log(name)
		attempt := h.newAttempt(newProposal("key", "network"), 60_000)
		edit(attempt)
		h.requireInvalid(attempt)
	}
	for name, edit := range map[string]func(*pb.Proposal){
		"version":               func(p *pb.Proposal) { p.Version = 2 },
		"unknown client":        func(p *pb.Proposal) { p.Client = "unregistered" },
		"non-canonical content": func(p *pb.Proposal) { p.Change.Content = "{ }" },
	} {
		t.Log(name)
		proposal := newProposal("key", "network")
		edit(proposal)
		h.requireInvalid(h.newAttempt(proposal, 60_000))
	}
	requireEqual(t, "pending count", h.ledger.CountPending(), 0)
}

func TestClientNeedsProposerRole(t *testing.T) {
	h := newHarness(t, func(source *pb.Genesis) { source.Configuration.Clients[0].Roles = []pb.Role{pb.Role_ROLE_READER} })
	h.requireIgnored(0, h.newAttempt(newProposal("key", "network"), 60_000), ErrInvalidAttempt)
}

func TestExpiryIsBoundedByLedgerTime(t *testing.T) {
	h := newHarness(t)
	for lifetimeMs, expected := range map[int64]error{0: ErrExpired, math.MinInt64: ErrExpired, 120_001: ErrExpiryTooLate, 1: nil, 120_000: nil} {
		attempt := h.newAttempt(newProposal(fmt.Sprint(lifetimeMs), "network"), lifetimeMs)
		require.ErrorIs(t, h.checkAdmission(attempt), expected)
		if expected == nil {
			h.admitAttempt(0, attempt)
		} else {
			h.requireIgnored(0, attempt, expected)
		}
	}
}

func TestIdempotencyKeyIsDecidedOnce(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	require.ErrorIs(t, h.checkAdmission(h.newAttempt(newProposal("key", "network"), 0)), nil)
	conflicting := h.newAttempt(newProposal("key", "other"), 60_000)
	require.ErrorIs(t, h.checkAdmission(conflicting), ErrKeyConflict)
	h.requireIgnored(1, conflicting, ErrKeyConflict)

	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	h.advanceSteadily(119_999)
	for _, resource := range []string{"network", "other"} {
		retry := h.newAttempt(newProposal("key", resource), 60_000)
		require.ErrorIs(t, h.checkAdmission(retry), ErrDuplicateKey)
		h.requireIgnored(1, retry, ErrDuplicateKey)
	}
	h.executeBlock(1)
	requireEqual(t, "key count after the window", h.ledger.decidedKeys.countKeys(), 0)
}

func TestPendingAttemptsAreLimitedPerIngress(t *testing.T) {
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.MaxPendingPerIngress = 2 }))
	first := h.startVoting("a", "a")
	h.admitProposal("b", "b")
	h.requireIgnored(0, h.newAttempt(newProposal("c", "c"), 60_000), ErrTooManyPending)
	h.admitAttempt(0, h.newAttempt(newProposal("b", "b"), 61_000))
	h.admitAttempt(1, h.newAttempt(newProposal("c", "c"), 60_000))

	h.queueVote(everyone, first, newEndorsement(""))
	h.executeBlock(0)
	requireEqual(t, "attempt count", int(h.ledger.attemptsByIngress[0]), 1)
	h.admitProposal("d", "d")
}

func TestRetryReplacesAttemptOfSameIngressAndKeepsVotes(t *testing.T) {
	h := newHarness(t)
	original := h.newAttempt(newProposal("key", "network"), 60_000)
	first := h.admitAttempt(0, original)
	h.queueVote(everyone, first, newEndorsement(""))
	h.queueStatement(newSpan(0, 42), first, ballot.Statement{Stored: true, Checked: true})
	second := h.queueAttempt(0, h.newAttempt(newProposal("key", "network"), 70_000))
	result := h.executeBlock(0)
	requireIDs(t, "admitted", result.Admitted, second)
	requireIDs(t, "closed", result.Closed, first)
	requireEqual(t, "acknowledgement count", h.requirePending(second).StoredBy.Count(), 0)
	h.requireIgnored(0, original, ErrTooManyPending)

	h.queueEvidence(second)
	decision := h.requireDecision(h.executeBlock(0), committed, 0)
	requireEqual(t, "expiry", decision.GetSignedProposal().GetExpiresAtMs(), original.GetSignedProposal().GetExpiresAtMs())
	requireEqual(t, "first height", decision.GetFirstHeight(), 2)
}

func TestRetryKeepsAvailableAttempt(t *testing.T) {
	h := newHarness(t)
	first := h.startVoting("key", "network")
	retry := h.newAttempt(newProposal("key", "network"), 50_000)
	retry.Encoding.PackedSize = 1
	second := h.admitAttempt(0, retry)
	h.queueVote(newSpan(0, 32), first, newEndorsement(""))
	h.queueVote(newSpan(32, 64), second, newEndorsement(""))
	result := h.executeBlock(0)
	decision := h.requireDecision(result, committed, 0)
	requireIDs(t, "closed", result.Closed, first, second)
	requireEqual(t, "packed size", decision.GetEncoding().GetPackedSize(), 50_000)
	requireEqual(t, "expiry", decision.GetSignedProposal().GetExpiresAtMs(), retry.GetSignedProposal().GetExpiresAtMs())
}

func TestAttemptOrderedAgainGetsAliasPosition(t *testing.T) {
	h := newHarness(t)
	attempt := h.newAttempt(newProposal("key", "network"), 60_000)
	id := h.admitAttempt(0, attempt)
	position := h.positions[id]
	h.queueVote(newSpan(0, 32), id, newEndorsement(""))
	h.admitAttempt(0, attempt)
	requireEqual(t, "position", h.requirePending(id).Position, position)
	requireEqual(t, "attempt count", int(h.ledger.attemptsByIngress[0]), 1)
	h.queueVote(newSpan(32, 64), id, newEndorsement(""))
	h.queueEvidence(id)
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestFaultyIngressCannotDropAttemptOfAnother(t *testing.T) {
	h := newHarness(t)
	attempt := h.newAttempt(newProposal("key", "network"), 60_000)
	id := h.admitAttempt(0, attempt)
	h.runFor(9_500)
	h.admitAttempt(1, attempt)
	h.admitAttempt(0, h.newAttempt(newProposal("key", "network"), 60_000))
	h.runFor(9_500)
	h.requirePending(id)
	h.runFor(500)
	requireEqual(t, "pending count", h.ledger.CountPending(), 0)
}

func TestUnavailableAttemptIsDroppedWithoutEntry(t *testing.T) {
	h := newHarness(t)
	attempt := h.newAttempt(newProposal("key", "network"), 60_000)
	id := h.admitAttempt(0, attempt)
	h.queueVote(everyone, id, newEndorsement(""))
	h.runFor(9_999)
	h.requirePending(id)
	requireIDs(t, "closed", h.runFor(1).Closed, id)
	requireEqual(t, "entry count", len(h.entries), 0)

	h.admitAttempt(1, attempt)
	h.queueEvidence(id)
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestDissentSurvivesDroppedAttempt(t *testing.T) {
	h := newHarness(t)
	attempt := h.newAttempt(newProposal("key", "network"), 60_000)
	for range 4 {
		id := h.admitAttempt(0, attempt)
		h.queueVote(firstLineage, id, newRejection("/hold"))
		requireIDs(t, "closed", h.runFor(10_000).Closed, id)
		requireEqual(t, "pending count", h.ledger.CountPending(), 0)
	}
	id := h.admitProposal("key", "network")
	h.queueEvidence(id)
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
}

func TestVotesDoNotOutliveExpiryOfUnavailableProposal(t *testing.T) {
	h := newHarness(t)
	first := h.admitAttempt(0, h.newAttempt(newProposal("key", "network"), 1_000))
	h.queueVote(everyone, first, newEndorsement(""))
	h.runFor(1_000)
	second := h.queueAttempt(1, h.newAttempt(newProposal("key", "network"), 60_000))
	requireIDs(t, "closed", h.executeBlock(0).Closed, first)
	requireEqual(t, "verdict", h.requirePending(second).GetVerdict(0), pb.Verdict_VERDICT_UNSPECIFIED)
}

func TestAttemptsPerChangeAreLimited(t *testing.T) {
	h := newHarness(t)
	requireLimit := func(key string) {
		t.Helper()
		id := h.admitProposal(key, "network")
		requireEqual(t, "NeedsVotes", h.requirePending(id).NeedsVotes(), false)
		h.queueVote(everyone, id, newEndorsement(""))
		h.queueEvidence(id)
		h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
	}
	// More than f rejections are a dissent even if none is confirmed.
	dropped := h.admitAttempt(0, h.newAttempt(newProposal("dropped", "network"), 11_000))
	for validator := range 6 {
		h.queueVote(newSpan(validator, validator+1), dropped, newRejection(fmt.Sprint("L", validator)))
	}
	h.runFor(11_000)
	h.queueVote(everyone, h.startVoting("refused", "network"), newRejection("/hold"))
	h.requireDecision(h.executeBlock(0), refused, 0)
	parallel := h.startVoting("parallel", "network")
	requireLimit("over the limit")
	requireEqual(t, "NeedsVotes of another change", h.requirePending(h.admitProposal("other", "other")).NeedsVotes(), true)

	// A commit frees its attempt, even with a valid rejection.
	h.queueVote(newSpan(0, 6), parallel, newRejection("/hold"))
	h.queueVote(everyone, parallel, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	dissented := h.startVoting("dissented", "network")
	h.queueVote(firstLineage, dissented, newRejection("/hold"))
	h.queueVote(everyone, dissented, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
	h.advanceSteadily(3_599_000)
	requireLimit("within the cooldown")
	h.advanceSteadily(1_000)
	requireEqual(t, "NeedsVotes after the cooldown", h.requirePending(h.admitProposal("later", "network")).NeedsVotes(), true)
}

func TestFaultyRejectionsDoNotStartCooldown(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, editParameters(func(p *pb.Parameters) { p.MaxAttemptsPerChange = 1 }))
	id := h.startVoting("first", "network")
	h.queueVote(newSpan(0, 5), id, newRejection("/invented"))
	h.queueVote(newSpan(5, 64), id, newAbstention(judgeTimeout))
	h.requireDecision(h.runFor(MaxDeadlineFactor*30_000), escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
	requireEqual(t, "NeedsVotes", h.requirePending(h.admitProposal("second", "network")).NeedsVotes(), true)
}
