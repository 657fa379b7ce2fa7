package ledger

import (
	"bytes"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const attemptLimitReason = pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT

const noObjectionReason = pb.AbstentionReason_ABSTENTION_REASON_ATTEMPT_LIMIT

// useUpAttempts has the change of resource refused on its proposer's own text.
func (h *harness) useUpAttempts(resource string) {
	h.t.Helper()
	for range h.Log.Parameters.GetMaxAttemptsPerChange() {
		h.decideWithEvidence(refused, newItemRejection(1), resource, &pb.Item{})
	}
}

// requireVotes proposes the change of resource with new evidence, which all validators endorse, and requires its escalation.
func (h *harness) requireVotes(resource string, expectsVotes bool) {
	h.t.Helper()
	id := h.admitWithEvidence(resource, h.attestItem(resource))
	requireEqual(h.t, "NeedsVotes", h.requirePending(id).NeedsVotes(), expectsVotes)
	h.queueVote(h.online, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), escalated, attemptLimitReason)
}

func TestUsedUpAttemptsHideNoObjection(t *testing.T) {
	testBothVersions(t, withdrawnByRefusal, func(h *harness, expected pb.ClaimDenial) {
		commit, outcome := h.commitDependent("orders"), refused
		if h.useUpAttempts("orders"); expected == accepted {
			outcome = escalated
		}
		h.decideWithEvidence(outcome, newItemRejection(1), "orders", h.attestItem("orders"))
		h.requireClaim(expected, proposerName, commit)
	})
}

func TestProposalBeyondTheLimitTakesVotesOnlyBesideALiveAuthorization(t *testing.T) {
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	h.commitDependent("other")
	h.useUpAttempts("orders")
	h.requireVotes("orders", false)
	h.runFor(oracleWindowMs / 4)
	approval := h.approveEscalation(uint64(len(h.entries) - 1))
	h.commitDependent("other")
	h.commitDependent("other")
	h.requireVotes("orders", true)
	h.runFor(oracleWindowMs / 4)
	h.commitDependent("other")
	h.requireVotes("orders", true)
	h.applyChanges(approval) // Favorable evidence has withdrawn nothing.
	h.requireVotes("orders", false)

	h.requireClaim(accepted, proposerName, h.commitDependent("users"))
	h.useUpAttempts("users")
	h.runFor(oracleWindowMs + 1000)
	h.requireVotes("users", false)
}

func TestProposalBeyondTheLimitTakesNoVotesWithoutNewerEvidence(t *testing.T) {
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	approval := h.attestItem("orders")
	h.commitWithEvidence("orders", approval)
	h.useUpAttempts("orders")
	id := h.admitWithEvidence("orders", approval, h.attestItem("other", "vault"))
	requireEqual(t, "NeedsVotes", h.requirePending(id).NeedsVotes(), false)
	h.queueVote(h.online, id, newAbstention(noObjectionReason))
	h.requireDecision(h.executeBlock(0), escalated, attemptLimitReason)
	for length := range 4 {
		for _, value := range []byte{0x0a, 0x02, 0xff} {
			summary := append([]byte{0x0a, byte(length)}, bytes.Repeat([]byte{value}, length/2+1)...)
			requireEqual(t, "mayWithdraw for a malformed summary", h.ledger.mayWithdraw(&proposal{domain: h.ledger.domains[0]}, summary), false)
		}
	}
}

func TestProposalBeyondTheLimitIsUncalibratedOnceItsProfileExpires(t *testing.T) {
	const validityMs = 5000
	fixture := newFixture(4)
	for _, profile := range fixture.Log.Genesis.GetConfiguration().GetProfiles() {
		profile.ExpiresAtMs = startTimeMs + validityMs
	}
	h := startInVersion(t, editLineages(fixture, func(*pb.LineageProfile) {}), signing.ProtocolVersion)
	h.commitDependent("orders")
	h.useUpAttempts("orders")
	id := h.admitWithEvidence("orders", h.attestItem("orders"))
	h.executeBlock(0)
	requireEqual(t, "NeedsVotes", h.requirePending(id).NeedsVotes(), true)
	h.requireDecision(h.runFor(validityMs), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
}

func TestUsedUpAttemptsOfAnotherChangeHideNoHold(t *testing.T) {
	const prefix = "arn:aws:rds:eu-west-1:1:db"
	for _, test := range []struct {
		committed, held string
		isWithdrawn     bool
	}{
		{prefix + "/orders", prefix + ":orders", true},
		{secretARN, secretARN + "-AbC123", true},
		{secretARN + "-AbC123", secretARN, true},
		{prefix + ":orders2", prefix + ":orders", false},
	} {
		h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
			source.GetConfiguration().GetPolicies()[1].Obligations[0] = &pb.Obligation{Name: "no_hold", ItemKind: "approval", Attestors: []string{"approval-service"}, Predicate: "value.ok"}
		}))
		olderHold, commit := h.attestItem(test.held), h.commitDependent(test.committed)
		h.useUpAttempts(test.held)
		h.decideWithEvidence(escalated, newItemRejection(1), test.held, olderHold)
		if h.requireVotes(test.held, test.isWithdrawn); test.isWithdrawn {
			h.decideWithEvidence(refused, newItemRejection(1), test.held, h.attestItem(test.held))
			h.requireClaim(withdrawnByRefusal, proposerName, commit)
		} else {
			h.requireClaim(accepted, proposerName, commit)
		}
	}
}

func TestPendingProposalsHideNoObjection(t *testing.T) {
	for _, hasCommit := range []bool{true, false} {
		h := newWindowHarness(t, signing.ProtocolVersion, 1)
		approval, commit := h.attestItem("orders"), uint64(0)
		if hasCommit {
			commit = h.commitWithEvidence("orders", approval)
		}
		denial, evidence := h.attestItem("orders"), approval
		if hasCommit { // Only the commit has older evidence than the denial.
			evidence = h.attestItem("orders")
		}
		var id signing.Digest
		for range h.Log.Parameters.GetMaxAttemptsPerChange() {
			id = h.admitWithEvidence("orders", evidence)
		}
		h.decideWithEvidence(escalated, newItemRejection(1), "orders", approval)
		objection := h.admitWithEvidence("orders", denial)
		if !hasCommit {
			h.queueVote(h.online, id, newEndorsement(""))
			h.requireDecision(h.executeBlock(0), committed, 0)
			commit = uint64(len(h.entries) - 1)
		}
		h.queueVote(h.online, objection, newItemRejection(1))
		h.requireDecision(h.executeBlock(0), refused, 0)
		h.requireClaim(withdrawnByRefusal, proposerName, commit)
	}
}

func TestSearchThatReachesItsLimitTakesVotes(t *testing.T) {
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	h.commitDependent("orders")
	h.ledger.FinishBlock()
	for remainingBytes, expected := range map[int]bool{maxSearchBytes: false, footprintSearchBytes: true} {
		search := withdrawalSearch{ledger: h.ledger, segment: "orders", remainingBytes: remainingBytes}
		requireEqual(t, "result of the search", search.searchFootprints(), expected)
	}
}

func TestUsedUpAttemptsHideNoObjectionFromALaterAuthorization(t *testing.T) {
	testBothVersions(t, evidenceTooOld, func(h *harness, expected pb.ClaimDenial) {
		h.useUpAttempts("orders")
		h.decideWithEvidence(escalated, newEndorsement(""), "orders", h.attestItem("orders"))
		older := uint64(len(h.entries) - 1)
		h.decideWithEvidence(escalated, newItemRejection(1), "orders", h.attestItem("orders"))
		newer := uint64(len(h.entries) - 1)
		h.requireClaim(expected, proposerName, h.approveEscalation(older))
		h.requireClaim(accepted, proposerName, h.approveEscalation(newer))
	})
}

func TestUnjudgedHoldOutdatesOnlyOlderEvidenceOfItsResource(t *testing.T) {
	const held, otherSpelling, other = "arn:aws:rds:eu-west-1:1:db:orders", "arn:aws:rds:eu-west-1:1:db/orders", "users"
	h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.GetConfiguration().GetPolicies()[1].Obligations[0] = &pb.Obligation{Name: "no_hold", ItemKind: "approval", Attestors: []string{"approval-service"}, Predicate: "value.ok"}
	}))
	older, unrelated := h.attestItem(otherSpelling), h.attestItem(other)
	h.useUpAttempts(held)
	h.decideWithEvidence(escalated, newItemRejection(1), held, h.attestItem(held))
	h.requireClaim(evidenceTooOld, proposerName, h.commitWithEvidence(otherSpelling, older))
	h.requireClaim(accepted, proposerName, h.commitWithEvidence(other, unrelated))
	h.requireClaim(accepted, proposerName, h.commitWithEvidence(otherSpelling, h.attestItem(otherSpelling)))
}

func TestOnlyContraryItemsBeyondTheLimitOutdateOlderEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		// The f faulty validators reject the first item, and f+extraVoteCount others send vote.
		extraVoteCount int
		vote           *pb.Vote
		expected       pb.ClaimDenial
	}{
		"no contrary item":             {1, newAbstention(noObjectionReason), accepted},
		"contrary first item":          {1, newItemRejection(1), evidenceTooOld},
		"contrary unattested item":     {1, newItemRejection(2), accepted},
		"incomplete check":             {0, newAbstention(noObjectionReason), evidenceTooOld},
		"validators lack the evidence": {1, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING), evidenceTooOld},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, genesistest.New(16, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
				source.GetConfiguration().GetPolicies()[1].Obligations[0] = &pb.Obligation{Name: "no_hold", ItemKind: "approval", Attestors: []string{"approval-service"}, Predicate: "value.ok"}
			}))
			const limited, otherSpelling = "arn:aws:rds:eu-west-1:1:db:orders", "arn:aws:rds:eu-west-1:1:db/orders"
			older := h.attestItem(otherSpelling)
			h.useUpAttempts(limited)
			id := h.admitWithEvidence(limited, h.attestItem(limited), &pb.Item{})
			requireEqual(t, "number of entries before the check", len(h.executeBlock(0).Entries), 0)
			attempt := h.requirePending(id)
			changeID := attempt.GetDraw().ChangeID
			requireEqual(t, "NeedsObjectionCheckOf", attempt.NeedsObjectionCheckOf(0), true)
			requireEqual(t, "NeedsJudgmentOf", attempt.NeedsJudgmentOf(0), false)
			faulty := validatorset.NewRange(h.Log.ByzantineCount)
			requireEqual(t, "f is positive", faulty.IsEmpty(), false)
			h.queueVote(faulty, id, newItemRejection(1))
			h.queueVote(validatorset.NewRange(2*faulty.Count()+test.extraVoteCount).Subtract(faulty), id, test.vote)
			h.runFor(h.Log.Parameters.GetJudgeTimeoutMs() + 1000)
			decision := h.entries[len(h.entries)-1].Entry.GetDecision()
			requireEqual(t, "reason", decision.GetEscalationReason(), attemptLimitReason)
			requireEqual(t, "the entry has votes", decision.GetVotes() != nil, false)
			requireEqual(t, "count in the cooldown", h.ledger.cooldown.getCount(changeID), h.Log.Parameters.GetMaxAttemptsPerChange())
			h.requireClaim(test.expected, proposerName, h.commitWithEvidence(otherSpelling, older))
		})
	}
}

// Only a judge can read a remark in an item that meets its obligation.
func TestItemThatOnlyAJudgeCouldFindContraryOutdatesOlderEvidenceBeyondTheLimit(t *testing.T) {
	h := startHarness(t, genesistest.New(16, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.GetConfiguration().GetPolicies()[1].Obligations[0] = &pb.Obligation{Name: "no_hold", ItemKind: "approval", Attestors: []string{"approval-service"}, Predicate: "value.ok"}
	}))
	const limited, otherSpelling = "arn:aws:rds:eu-west-1:1:db:orders", "arn:aws:rds:eu-west-1:1:db/orders"
	older := h.attestItem(otherSpelling)
	h.useUpAttempts(limited)
	var items []*pb.Item
	for _, obligation := range h.Log.Configuration.GetPolicies()[1].GetObligations() {
		if item := h.attestItem(limited); len(obligation.GetAttestors()) > 0 {
			item.Kind, item.Attestation.Attestor = obligation.GetItemKind(), obligation.GetAttestors()[0]
			items = append(items, item)
		}
	}
	h.decideWithEvidence(escalated, newAbstention(noObjectionReason), limited, items...)
	h.requireClaim(evidenceTooOld, proposerName, h.commitWithEvidence(otherSpelling, older))
}
