package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const judgeTimeout = pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT

// queueDistinctVotes makes each validator cite a location of its own, which leaves every vote unconfirmed.
const uncertain = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN

func (h *harness) queueDistinctVotes(validators validatorset.Set, id signing.Digest, newVote func(location string) *pb.Vote) {
	for validator := range validators.All() {
		h.queueVote(validatorset.New(validator), id, newVote(fmt.Sprint("L", validator)))
	}
}

func (h *harness) queueConfirmations(validators validatorset.Set, id signing.Digest) {
	for validator := range validators.All() {
		h.queueStatement(validatorset.New(validator), id, ballot.Statement{Confirmations: h.requirePending(id).ListUnconfirmed(validator)})
	}
}

func TestCommitWithEd25519Signatures(t *testing.T) {
	h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}))
	forged := h.newAttempt(newProposal("forged", "network"), 60_000)
	forged.SignedProposal.Signature = forged.SignedProposal.Signature[:10]
	h.requireInvalid(forged)
	h.queueVote(h.online, h.startVoting("key", "network"), newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestDecisionNeedsStorageQuorumAndChecks(t *testing.T) {
	h := newHarness(t)
	for _, test := range []struct{ storedCount, checkedCount int }{{42, 6}, {43, 5}} {
		id := h.admitProposal(fmt.Sprint(test), "network")
		h.queueVote(everyone, id, newEndorsement(""))
		h.queueStatement(newSpan(0, test.storedCount), id, ballot.Statement{Stored: true})
		h.queueStatement(newSpan(0, test.checkedCount), id, ballot.Statement{Checked: true})
		h.executeBlock(20)
		requireEqual(t, "IsAvailable", h.ledger.IsAvailable(h.requirePending(id).ProposalID), false)
		h.queueStatement(newSpan(63, 64), id, ballot.Statement{Stored: true, Checked: true})
		result := h.executeBlock(20)
		requireIDs(t, "available", result.Available, id)
		h.requireDecision(result, committed, 0)
	}
}

func TestThresholdsAreExact(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("commit", "network")
	h.queueVote(newSpan(0, 48), id, newEndorsement(""))
	h.executeBlock(20)
	h.queueVote(newSpan(48, 49), id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)

	id = h.startVoting("refuse", "network")
	h.queueVote(newSpan(0, 15), id, newRejection("/hold"))
	h.executeBlock(20)
	h.queueVote(newSpan(15, 16), id, newRejection("/hold"))
	h.requireDecision(h.executeBlock(20), refused, 0)
}

func TestEntriesFollowHeaderOrderAndFormMerkleLog(t *testing.T) {
	h := newHarness(t)
	tree := testonly.New(rfc6962.DefaultHasher)
	requireEqual(t, "empty root", string(h.ledger.GetCheckpoint().GetLogRoot()), string(tree.Hash()))
	slow := h.startVoting("slow", "slow")
	var ids []signing.Digest
	for index := range 5 {
		ids = append(ids, h.admitProposal(fmt.Sprint(index), fmt.Sprint(index)))
	}
	for _, id := range ids {
		h.queueEvidence(id)
		h.queueVote(newSpan(0, 48), id, newEndorsement(""))
		h.executeBlock(20)
		requireEqual(t, "pending count", h.ledger.CountPending(), 6)
	}
	for index, id := range ids {
		h.queueVote(newSpan(63-index, 64-index), id, newEndorsement(""))
	}
	requireIDs(t, "closed", h.executeBlock(20).Closed, ids...)
	h.requirePending(slow)
	for _, entry := range h.entries {
		tree.AppendData(entry.Encoded)
	}
	if checkpoint := h.ledger.GetCheckpoint(); checkpoint.GetLogSize() != 5 || !bytes.Equal(checkpoint.GetLogRoot(), tree.Hash()) {
		t.Errorf("checkpoint is %v, expected 5 entries with root %x", checkpoint, tree.Hash())
	}
	if frontier := h.ledger.GetFrontier(); !slices.EqualFunc(frontier, [][]byte{tree.HashAt(4), tree.LeafHash(4)}, bytes.Equal) {
		t.Errorf("frontier is %x, expected the roots of leaves [0, 4) and [4, 5)", frontier)
	}
}

func TestOnlyAbstentionIsReplaceable(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueVote(newSpan(0, 1), id, newRejection("/hold"))
	h.queueVote(newSpan(1, 2), id, newEndorsement(""))
	h.queueVote(newSpan(0, 5), id, newAbstention(judgeTimeout))
	h.queueVote(newSpan(3, 5), id, newAbstention(uncertain))
	h.queueVote(newSpan(3, 5), id, newAbstention(judgeTimeout))
	h.queueVote(newSpan(1, 2), id, newRejection("/hold"))
	h.executeBlock(20)
	requireEqual(t, "verdict", h.requirePending(id).GetVerdict(2), pb.Verdict_VERDICT_ABSTAIN)
	h.queueVote(everyone.Subtract(newSpan(4, 5)), id, newEndorsement(""))
	votes := h.requireDecision(h.executeBlock(20), committed, 0).GetVotes()
	requireEqual(t, "rejected_by", string(votes.GetRejectedBy()), string(newSpan(0, 1).Encode()))
	requireEqual(t, "endorsed_by", string(votes.GetEndorsedBy()), string(everyone.Subtract(validatorset.New(0, 4)).Encode()))
	requireEqual(t, "abstention row count", len(votes.GetAbstentions()), 1)
	requireEqual(t, "abstention reason", votes.GetAbstentions()[0].GetReason(), uncertain)
}

func TestMalformedVotesAndUnknownConfirmationsAreIgnored(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	citations := newEndorsement("").GetCitations()
	for _, vote := range []*pb.Vote{
		{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: citations[:2]},
		{Verdict: pb.Verdict_VERDICT_ENDORSE, Citations: []*pb.Citation{citations[0], citations[1], {Obligation: 3}, citations[3]}},
		{Verdict: pb.Verdict_VERDICT_REJECT},
		{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{citations[0], citations[1], citations[0]}},
		{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 5}}},
		{Verdict: pb.Verdict_VERDICT_ABSTAIN},
		{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: 99},
		{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: uncertain, MissingObligation: 5},
	} {
		h.queueStatement(everyone, id, ballot.Statement{Vote: vote, Confirmations: []ballot.Confirmation{{Verdict: pb.Verdict_VERDICT_ENDORSE, Citation: citations[0]}}})
	}
	h.executeBlock(20)
	requireEqual(t, "verdict", h.requirePending(id).GetVerdict(0), pb.Verdict_VERDICT_UNSPECIFIED)
	requireEqual(t, "bytes of citation rows", len(h.requirePending(id).proposal.votes.rows), 0)
}

func TestConfirmationIsRequestedOnlyWhenItBlocks(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueVote(newSpan(0, 45), id, newEndorsement(""))
	h.queueDistinctVotes(newSpan(45, 48), id, newEndorsement)
	h.executeBlock(20)
	requireIDs(t, "requests below the threshold", h.executeBlock(500).NeedConfirmation)

	h.queueDistinctVotes(newSpan(48, 49), id, newEndorsement)
	requireIDs(t, "requests while votes are outstanding", h.executeBlock(20).NeedConfirmation)
	requireIDs(t, "requests after the delay", h.executeBlock(confirmationDelayMs).NeedConfirmation, id)
	requireIDs(t, "requests within a second", h.runFor(confirmationRepeatMs-1).NeedConfirmation)
	requireIDs(t, "repeated requests", h.runFor(1).NeedConfirmation, id)
	requireEqual(t, "unconfirmed count of a citing validator", len(h.requirePending(id).ListUnconfirmed(45)), 3)

	h.queueConfirmations(newSpan(0, 4), id)
	h.executeBlock(20)
	requireEqual(t, "unconfirmed count of a confirming validator", len(h.requirePending(id).ListUnconfirmed(0)), 0)
	h.queueConfirmations(newSpan(4, 5), id)
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestUnconfirmedRejectionsOfALineageBlockTheCommit(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		h := newHarness(t)
		id := h.startVoting("key", "network")
		h.queueDistinctVotes(firstLineage, id, newRejection)
		h.queueVote(everyone, id, newEndorsement(""))
		requireIDs(t, "requests", h.executeBlock(0).NeedConfirmation, id)
		if isConfirmed {
			h.queueConfirmations(newSpan(1, 6), id)
			h.requireDecision(h.executeBlock(20), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
		} else {
			h.requireDecision(h.runFor(10_000), escalated, lineageMinimum)
		}
	}
}

func TestDissentIsConfirmedBeforeEndorsementsArrive(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueDistinctVotes(firstLineage, id, newRejection)
	h.executeBlock(20)
	requireIDs(t, "requests", h.executeBlock(confirmationDelayMs).NeedConfirmation, id)
}

func TestUncalibratedProposalEscalatesOnceAvailable(t *testing.T) {
	editProfiles := func(edit func(*pb.Profile)) *harness {
		fixture := newFixture(validatorCount)
		for _, profile := range fixture.Log.Genesis.GetConfiguration().GetProfiles() {
			edit(profile)
		}
		var err error
		if fixture.Log, err = genesis.New(fixture.Log.Genesis, signingtest.Verifier{}); err != nil {
			t.Fatal(err)
		}
		return startHarness(t, fixture)
	}
	requireEscalation := func(h *harness, proposal *pb.Proposal) {
		t.Helper()
		id := h.admitAttempt(0, h.newAttempt(proposal, 60_000))
		h.queueVote(everyone, id, newEndorsement(""))
		h.executeBlock(20)
		requireEqual(t, "NeedsVotes", h.requirePending(id).NeedsVotes(), false)
		h.queueEvidence(id)
		h.requireDecision(h.executeBlock(20), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	}
	unknown := newProposal("key", "network")
	unknown.Change.Action = "dns.update"
	requireEscalation(newHarness(t), unknown)
	requireEscalation(editProfiles(func(p *pb.Profile) { p.CommitteeDigest = nil }), newProposal("key", "network"))

	h := editProfiles(func(p *pb.Profile) { p.ExpiresAtMs = startTimeMs + 1_000 })
	h.startVoting("pending at the expiry", "network")
	h.requireDecision(h.runFor(1_000), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	requireEscalation(h, newProposal("key", "network"))
}
