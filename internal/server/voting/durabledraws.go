package voting

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// proposalPrefixBytes keeps a client from finding two proposals of which one would settle the draw of the other.
const proposalPrefixBytes = 16

// restoredDraw is an uncounted draw of an earlier run.
type restoredDraw struct {
	changePrefix uint64
	expiresAt    time.Duration
}

// restoredDraws is indexed by the prefix of the proposal ID.
type restoredDraws map[string]restoredDraw

func getChangePrefix(changeID signing.Digest) uint64 { return binary.BigEndian.Uint64(changeID[:]) }

func (d restoredDraws) hasChange(changeID signing.Digest) bool {
	for _, draw := range d {
		if draw.changePrefix == getChangePrefix(changeID) {
			return true
		}
	}
	return false
}

// RestoreDraws takes an earlier run's result of ListUncountedDraws. It must precede the execution of any block.
func (v *Voter) RestoreDraws(draws []*pb.UncountedDraw) {
	for _, draw := range draws {
		v.draws.restored[string(draw.GetProposalPrefix())] = restoredDraw{
			changePrefix: draw.GetChangePrefix(), expiresAt: v.config.GetElapsed() + time.Duration(draw.GetRemainingMs())*time.Millisecond,
		}
	}
}

// ListUncountedDraws returns the draws that must survive a restart.
func (v *Voter) ListUncountedDraws() (draws []*pb.UncountedDraw) {
	now := v.config.GetElapsed()
	for _, prefix := range slices.Sorted(maps.Keys(v.draws.restored)) {
		draw := v.draws.restored[prefix]
		draws = append(draws, &pb.UncountedDraw{ChangePrefix: draw.changePrefix, ProposalPrefix: []byte(prefix), RemainingMs: (draw.expiresAt - now).Milliseconds()})
	}
	for _, draw := range v.draws.ordered {
		if !draw.isCounted && v.draws.byProposal[draw.ProposalID] == draw {
			draws = append(draws, &pb.UncountedDraw{
				ChangePrefix: getChangePrefix(draw.ChangeID), ProposalPrefix: draw.ProposalID[:proposalPrefixBytes],
				RemainingMs: v.config.Log.Parameters.GetCooldownMs() - (now - draw.chargedAt).Milliseconds(),
			})
		}
	}
	return draws
}

// ensureDurableDraw reports whether the draw of a proposed attempt is on the disk. Otherwise it tries to charge and write it,
// after which startJudging runs again.
func (v *Voter) ensureDurableDraw(t *task) bool {
	if draw := v.draws.byProposal[t.predictedDraw.ProposalID]; draw != nil && draw.task == t {
		return draw.isDurable
	}
	if v.draws.chargeDraw(t, v.config.GetElapsed()) {
		if v.unwritten = append(v.unwritten, v.draws.byProposal[t.predictedDraw.ProposalID]); len(v.unwritten) == 1 {
			endWork := v.delay.beginWork()
			v.config.Scheduler.RunAfter(0, func() { v.writeDraws(endWork) }) // The draws of a block share one write.
		}
	}
	return false
}

func (v *Voter) writeDraws(done func()) {
	draws := v.unwritten
	v.unwritten = nil
	v.config.AppendDraws()
	v.config.Syncer.RunAfterSync(func() {
		for _, draw := range draws {
			draw.isDurable = true
			v.startJudging(draw.task)
		}
		done()
	})
}
