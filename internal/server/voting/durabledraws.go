package voting

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// drawLookupInterval is the time between two lookups of the draws whose decisions a snapshot may have skipped.
const drawLookupInterval = time.Second

// restoredDraw is an uncounted draw of an earlier run.
type restoredDraw struct {
	changePrefix uint64
	expiresAt    time.Duration
}

// restoredDraws is indexed by the proposal ID.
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
		v.draws.restored[string(draw.GetProposalId())] = restoredDraw{
			changePrefix: draw.GetChangePrefix(), expiresAt: v.config.GetElapsed() + time.Duration(draw.GetRemainingMs())*time.Millisecond,
		}
	}
}

// ListUncountedDraws returns the draws that must survive a restart.
func (v *Voter) ListUncountedDraws() (draws []*pb.UncountedDraw) {
	now := v.config.GetElapsed()
	for _, id := range slices.Sorted(maps.Keys(v.draws.restored)) {
		draw := v.draws.restored[id]
		draws = append(draws, &pb.UncountedDraw{ChangePrefix: draw.changePrefix, ProposalId: []byte(id), RemainingMs: (draw.expiresAt - now).Milliseconds()})
	}
	for _, draw := range v.draws.ordered {
		if !draw.isCounted && v.draws.byProposal[draw.ProposalID] == draw {
			draws = append(draws, &pb.UncountedDraw{
				ChangePrefix: getChangePrefix(draw.ChangeID), ProposalId: draw.ProposalID[:],
				RemainingMs: v.config.Log.Parameters.GetCooldownMs() - (now - draw.chargedAt).Milliseconds(),
			})
		}
	}
	return draws
}

// settleSkippedDraws removes the draws whose decisions this validator did not execute, once history repair has stored their entries.
func (v *Voter) settleSkippedDraws(now time.Duration) {
	d := &v.draws
	if now < d.nextLookupAt {
		return
	}
	d.unsettled = slices.DeleteFunc(d.unsettled, func(draw *pb.UncountedDraw) bool {
		id, err := signing.DecodeDigest(draw.GetProposalId())
		_, isRestored := d.restored[string(id[:])]
		return err != nil || !isRestored && d.byProposal[id] == nil
	})
	if len(d.unsettled) == 0 {
		return
	}
	var decided []signing.Digest
	draws := d.unsettled
	d.nextLookupAt = math.MaxInt64
	v.config.Scheduler.RunJob(runloop.PoolDisk, func() {
		for _, draw := range draws {
			id := signing.Digest(draw.GetProposalId())
			if _, err := v.config.Store.FindProposal(id); err == nil {
				decided = append(decided, id)
			}
		}
	}, func() {
		for _, id := range decided {
			d.removeDraw(id)
		}
		d.nextLookupAt = v.config.GetElapsed() + drawLookupInterval
	})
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
