package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/version1"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestBlocksArePreparedAndExecutedAcrossTheUpgrade(t *testing.T) {
	log := require.Value(genesis.ReadFile("../../../verify/testdata/forged-attempt/genesis.json"))
	l := New(log)
	for index, version := range []uint32{version1.Version, version1.Version, signing.ProtocolVersion, signing.ProtocolVersion} {
		header, batch := &pb.BlockHeader{Version: version, Epoch: log.GetEpoch(), Height: uint64(index + 1)}, DecodeBatch(nil)
		batch.VerifySignatures(log)
		l.Prepare(header.GetHeight(), batch)
		requireEqual(t, "height", l.Execute(header, batch).Checkpoint.GetHeight(), header.GetHeight())
		requireEqual(t, "use of the version 1 ledger", l.legacy != nil, version == version1.Version)
	}
}

// The proposals are admitted, and get some of their votes, in blocks of version 5.
func TestProposalsThatArePendingAtTheUpgradeFollowTheNewRulesForClaims(t *testing.T) {
	t.Parallel()
	h := newClaimHarnessInVersion(t, version5)
	startVoting := func(resource string, dependsOn ...string) signing.Digest {
		id := h.admitWithEvidence(resource, h.attestItem(resource, dependsOn...))
		h.queueVote(validatorset.New(0), id, newEndorsement(""))
		h.executeBlock(0)
		return id
	}
	commitProposal := func(id signing.Digest) uint64 {
		h.queueVote(h.online.Subtract(validatorset.New(0)), id, newEndorsement(""))
		h.requireDecision(h.executeBlock(0), committed, 0)
		return uint64(len(h.entries) - 1)
	}
	readsAbsence, readsExistence := startVoting("first", absentARN), startVoting("second", absentARN, exists)
	source := newProposal("undated", "terraform/object")
	source.Change.Action, source.Change.Content = "dns.update", `{"terraform":{"affects":[],"operations":["create"]}}`
	undated := h.newAttempt(source, 60_000)
	undatedID := h.admitAttempt(0, undated)

	h.blockVersion = version6
	h.executeBlock(0)
	outdated, current := commitProposal(readsAbsence), commitProposal(readsExistence)

	// V5-490: a proposal without a time is decided, and only once.
	h.queueEvidence(undatedID)
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	creation := h.approveEscalation(uint64(len(h.entries) - 1))
	h.requireIgnored(1, undated, ErrDuplicateKey)

	// V5-491: it has no execution ID, so any executor can claim it, once.
	h.requireClaim(accepted, "executor", creation)
	h.requireClaim(alreadyClaimed, proposerName, creation)

	// V5-300: its creation outdates exactly the evidence that does not state existence.
	h.requireBlocked(conflictUnapplied, creation, outdated)
	h.requireAnswer(accepted, resultApplied, "executor", creation)
	h.requireBlocked(conflict, creation, outdated)
	h.requireClaim(accepted, proposerName, current)
}

func TestErrorsOfLegacyBlocksMatchTheSentinels(t *testing.T) {
	t.Parallel()
	for sentinel, frozen := range legacySentinels {
		requireEqual(t, "message", frozen.Error(), sentinel.Error())
		require.ErrorIs(t, legacyError{fmt.Errorf("%w: detail", frozen)}, sentinel)
	}
	requireEqual(t, "match of another error", errors.Is(legacyError{legacySentinels[ErrExpired]}, ErrThrottled), false)
}

func TestAttemptKeepsItsAddressAcrossLegacyBlocksAndTheUpgrade(t *testing.T) {
	t.Parallel()
	h := startInVersion(t, newFixture(4), version5)
	id := h.admitProposal("key", "network")
	attempt := h.requirePending(id)
	h.queueEvidence(id)
	h.executeBlock(0)
	requireEqual(t, "availability", attempt.IsAvailable(), true)
	h.blockVersion = version6
	h.queueVote(validatorset.New(0), id, newEndorsement(""))
	h.executeBlock(0)
	requireEqual(t, "verdict", attempt.GetVerdict(0), pb.Verdict_VERDICT_ENDORSE)
}
