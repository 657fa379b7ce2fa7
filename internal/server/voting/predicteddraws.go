package voting

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxPredictedDrawsPerClient bounds a client's judge calls that the ledger has yet to count. Its further attempts wait for their finalization.
const maxPredictedDrawsPerClient = 256

// predictedDraws charges the proposals that this validator judges while their block is only proposed, to their change
// and their client, until the ledger does.
type predictedDraws struct {
	byChange, byProposal map[signing.Digest]*predictedDraw
	countsByClient       map[string]int
	// ordered lists the draws by age. It may contain removed ones.
	ordered  []*predictedDraw
	restored restoredDraws
	// unsettled holds the draws that were uncounted when the ledger was last restored. The store is searched for them at nextLookupAt.
	unsettled    []*pb.UncountedDraw
	nextLookupAt time.Duration
}

type predictedDraw struct {
	ledger.Draw
	// task holds the attempt and the vote.
	task      *task
	chargedAt time.Duration
	// isCounted is set once a finalized block has counted the draw. It is then kept only for its vote.
	isCounted, isClientCharged bool
	isDurable                  bool
	// reportSequence is that of the latest ballot that has reported the attempt as orphaned, or 0.
	reportSequence uint64
}

func newPredictedDraws() predictedDraws {
	return predictedDraws{
		byChange: map[signing.Digest]*predictedDraw{}, byProposal: map[signing.Digest]*predictedDraw{}, countsByClient: map[string]int{}, restored: restoredDraws{},
	}
}

func (t *task) getClient() string { return t.header.GetSignedProposal().GetProposal().GetClient() }

// chargeDraw reports whether t.predictedDraw may be judged before the ledger has counted it.
func (d *predictedDraws) chargeDraw(t *task, now time.Duration) bool {
	if d.byChange[t.predictedDraw.ChangeID] != nil || d.countsByClient[t.getClient()] == maxPredictedDrawsPerClient || d.restored.hasChange(t.predictedDraw.ChangeID) {
		return false
	}
	draw := &predictedDraw{Draw: *t.predictedDraw, task: t, chargedAt: now, isClientCharged: true}
	d.byChange[draw.ChangeID], d.byProposal[draw.ProposalID], d.ordered = draw, draw, append(d.ordered, draw)
	d.countsByClient[t.getClient()]++
	return true
}

func (d *predictedDraws) releaseClient(draw *predictedDraw) {
	if draw.isClientCharged {
		draw.isClientCharged = false
		d.countsByClient[draw.task.getClient()]--
	}
}

// removeDraw returns the proposal's draw, or nil if it has none.
func (d *predictedDraws) removeDraw(proposalID signing.Digest) *predictedDraw {
	delete(d.restored, string(proposalID[:]))
	draw := d.byProposal[proposalID]
	if draw != nil {
		d.releaseClient(draw)
		delete(d.byProposal, proposalID)
		delete(d.byChange, draw.ChangeID)
	}
	return draw
}

// hasUncountedDraw reports whether this validator has judged a proposal of the change that the ledger lacks.
func (d *predictedDraws) hasUncountedDraw(changeID signing.Digest) bool {
	draw := d.byChange[changeID]
	return draw != nil && !draw.isCounted || d.restored.hasChange(changeID)
}

// pruneDraws forgets the draws from before expiredBefore.
func (d *predictedDraws) pruneDraws(expiredBefore time.Duration) {
	d.ordered = slices.DeleteFunc(d.ordered, func(draw *predictedDraw) bool { return d.byProposal[draw.ProposalID] != draw })
	for ; len(d.ordered) > 0 && d.ordered[0].chargedAt < expiredBefore; d.ordered = d.ordered[1:] {
		d.removeDraw(d.ordered[0].ProposalID)
	}
}
