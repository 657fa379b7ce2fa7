package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestBallotWithInvalidSignatureOnlyOccupiesOffsets(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("key", "network")
	h.queueVote(newSpan(0, 1), id, newRejection("/hold"))
	forgedID := h.queueAttempt(0, h.newAttempt(newProposal("forged", "a"), 60_000))
	forged := h.signBallot(0, 1_000, h.nowMs)
	forged.Signature[0]++
	h.extraBallots = []*pb.SignedBallot{{Body: []byte("undecodable")}, forged}
	validID := h.queueAttempt(1, h.newAttempt(newProposal("valid", "b"), 60_000))
	result := h.executeBlock(20)
	requireEqual(t, "ignored attempt", result.Ignored[0], Ignored{AttemptID: forgedID, Ingress: UnknownIngress, Err: errBallotSignature})
	requireEqual(t, "position", h.requirePending(validID).Position, ballot.Position{Height: h.height, Offset: 1})
	requireEqual(t, "verdict", h.requirePending(id).GetVerdict(0), pb.Verdict_VERDICT_UNSPECIFIED)
	requireEqual(t, "sequence", h.ledger.GetSequence(0), h.height)

	h.queueVote(everyone, forgedID, newEndorsement(""))
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestGroupAppliesOnlyIfAllItsPositionsMatch(t *testing.T) {
	h := newHarness(t)
	others := []signing.Digest{h.startVoting("a", "a"), h.startVoting("b", "b"), h.startVoting("c", "c"), h.startVoting("d", "d")}
	id := h.startVoting("key", "network")
	height := h.positions[id].Height
	for name, position := range map[string]ballot.Position{
		"attempt of an orphaned block": {Height: height},
		"offset beyond the block":      {Height: height, Offset: 1},
		"block without attempts":       {Height: height + 1},
		"future block":                 {Height: height + 1_000},
	} {
		t.Log(name)
		other := others[0]
		others = others[1:]
		h.queueVote(everyone, id, newEndorsement(""))
		h.queueStatement(everyone, signing.Digest{1}, ballot.Statement{Position: position, Stored: true})
		h.queueStatement(newSpan(0, 1), other, ballot.Statement{GroupKey: signing.Digest{1}, Vote: newEndorsement("")})
		h.admitProposal(name, name)
		requireEqual(t, "verdict in the other group", h.requirePending(other).GetVerdict(0), pb.Verdict_VERDICT_ENDORSE)
		requireEqual(t, "verdict", h.requirePending(id).GetVerdict(0), pb.Verdict_VERDICT_UNSPECIFIED)
		requireEqual(t, "sequence", h.ledger.GetSequence(0), h.height)
	}
}

func TestPositionsResolveForRetentionTimeAfterClosing(t *testing.T) {
	h := newHarness(t)
	closed := h.startVoting("closed", "a")
	h.runFor(15_000)
	pending := h.startVoting("pending", "b")
	h.queueVote(everyone, closed, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	h.runFor(positionRetentionMs - 1)
	for validator, expected := range []pb.Verdict{pb.Verdict_VERDICT_ENDORSE, pb.Verdict_VERDICT_UNSPECIFIED} {
		h.queueVote(newSpan(validator, validator+1), closed, newEndorsement(""))
		h.queueVote(newSpan(validator, validator+1), pending, newEndorsement(""))
		h.executeBlock(1)
		requireEqual(t, "verdict", h.requirePending(pending).GetVerdict(validator), expected)
	}
}

func TestFloodOfAttemptsIsBoundedAndKeepsPendingPositions(t *testing.T) {
	h := startHarness(t, newFixture(4, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = 4 })))
	id := h.startVoting("key", "network")
	flood := &Batch{Attempts: make([]BatchAttempt, 40_000)}
	flood.verifyBallots(h.Log)
	flood.getCandidates = func() []candidate { return slices.Repeat([]candidate{{err: errBallotSignature}}, 40_000) }
	var result *Result
	for range 13 {
		h.height++
		result = h.ledger.Execute(&pb.BlockHeader{Epoch: genesis.Epoch, Height: h.height}, flood)
		if size := h.ledger.positions.byteCount; size > maxPositionBytes {
			t.Fatalf("position table has %d bytes, limit is %d", size, maxPositionBytes)
		}
	}
	var err error
	if h.restored, _, err = Restore(h.Log, result.Snapshot.Parts); err != nil {
		t.Fatal(err)
	}
	requireEqual(t, "first block's table", h.ledger.positions.blocks[h.positions[id].Height], nil)
	h.queueVote(h.online, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestVerifiedDigestDoesNotCoverOtherPositions(t *testing.T) {
	h := newHarness(t)
	var signed, substituted []signing.Digest
	for index := range minCachedGroupStatements {
		signed = append(signed, h.admitProposal(fmt.Sprint("signed-", index), fmt.Sprint("a/", index)))
		substituted = append(substituted, h.admitProposal(fmt.Sprint("substituted-", index), fmt.Sprint("b/", index)))
	}
	for index, id := range signed {
		h.queueStatement(validatorset.New(0, 2), id, ballot.Statement{Stored: true})
		h.queueStatement(validatorset.New(1), id, ballot.Statement{Position: h.positions[substituted[index]], Stored: true})
	}
	h.executeBlock(20)
	requireEqual(t, "stored_by of a signed attempt", h.requirePending(signed[0]).StoredBy, validatorset.New(0, 2))
	requireEqual(t, "stored_by of a substituted attempt", h.requirePending(substituted[0]).StoredBy, validatorset.Set{})
}

func TestOldestAttemptIsTheFirstAvailableOneOfABlock(t *testing.T) {
	h, source := newHarness(t), newProposal("key", "network")
	oldest, retry := h.admitAttempt(0, h.newAttempt(source, 60_000)), h.admitAttempt(1, h.newAttempt(source, 61_000))
	h.queueStatement(everyone, retry, ballot.Statement{Stored: true, Checked: true})
	h.queueStatement(newSpan(1, validatorCount), oldest, ballot.Statement{Stored: true, Checked: true})
	requireIDs(t, "available attempts", h.executeBlock(20).Available, oldest, retry)
	requireEqual(t, "need to judge the retry", h.requirePending(retry).NeedsJudgmentOf(0), false)
}

func TestVotesOfTheLargestCommitteeReachTheEntry(t *testing.T) {
	h := startHarness(t, newFixture(validatorset.MaxValidators))
	h.queueVote(h.online, h.startVoting("key", "network"), newEndorsement(strings.Repeat("x", justification.MaxLocationLength)))
	for _, row := range h.requireDecision(h.executeBlock(20), committed, 0).GetVotes().GetCitations() {
		requireEqual(t, "cited_by", string(row.GetCitedBy()), string(h.online.Encode()))
	}
}
