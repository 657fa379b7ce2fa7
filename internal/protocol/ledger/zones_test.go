package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// newZoneHarness has three zones of 21 and one of 1. It also returns the validators outside the zone that has most of the panel.
func newZoneHarness(t *testing.T, verifier signing.Verifier) (h panelHarness, survivors validatorset.Set) {
	h.harness = startHarness(t, genesistest.NewWithPanels(validatorCount, verifier, snapshotEveryBlock, func(source *pb.Genesis) {
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.Zone = fmt.Sprint("zone-", index/21)
		}
	}))
	h.id = h.startVoting("key", "network")
	h.members, survivors = h.requirePending(h.id).GetPanel().Members, everyone
	for _, stage := range h.Log.ListDomains()[0].Rule.ListZoneStages() {
		if stage.Members.Intersect(h.members).Count() < survivors.Intersect(h.members).Count() {
			survivors = stage.Members
		}
	}
	return h, survivors
}

// commitInZoneStage has 43 endorsers, which are fewer than q.
func (h panelHarness) commitInZoneStage(survivors validatorset.Set) {
	h.queueVote(survivors.Intersect(h.members), h.id, newEndorsement(""))
	h.requireStage(h.executeBlock(20), 0)
	h.requireStage(h.executeBlock(200), len(h.requirePending(h.id).GetPanel().Stages)-1)
	h.queueVote(survivors.Subtract(h.members), h.id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestProposalCommitsBeforeTheLostZoneOfItsPanelIsUnresponsive(t *testing.T) {
	h, survivors := newZoneHarness(t, signingtest.Verifier{})
	h.commitInZoneStage(survivors)
}

func TestAdmissionAndTheVoteClockContinueWithoutAZone(t *testing.T) {
	h, survivors := newZoneHarness(t, signingtest.Verifier{})
	h.online = survivors
	h.runFor(3_500)
	require.NoError(t, h.checkAdmission(h.newAttempt(newProposal("next-key", "next-network"), 60_000)))
	d := h.requirePending(h.id).proposal.domain
	earlierMs := d.voteMs
	h.runFor(1_000)
	requireEqual(t, "advance of the vote clock", d.voteMs-earlierMs, 1_000)
}
