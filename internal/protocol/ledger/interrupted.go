package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A draw that the end of an epoch has interrupted waits resumptionTimeoutMs of the steady clock for its retry.
// That timeout is checked every resumptionCheckMs.
const resumptionTimeoutMs, resumptionCheckMs = 120_000, 1000

// interruptedDraws holds the proposals that the end of an epoch has dropped, until their retries are decided.
//
// Invariants, by which a drop costs no attempt and yet gives no further draw:
//
//  1. Each element counts against its change like a record of the cooldown, because a leader may have read its votes.
//  2. It leaves without such a record only if its retry commits, or fails before the same judges and then counts
//     itself. Those judges repeat their dissents, which they keep on disk while MayResumeDraw holds.
type interruptedDraws struct {
	byProposal     map[signing.Digest]interruptedDraw
	countsByChange map[signing.Digest]uint32
}

type interruptedDraw struct {
	changeID, judgesID signing.Digest
	droppedAtSteadyMs  int64
}

func (d *interruptedDraws) addDraw(proposalID signing.Digest, draw interruptedDraw) {
	if d.byProposal == nil {
		d.byProposal, d.countsByChange = map[signing.Digest]interruptedDraw{}, map[signing.Digest]uint32{}
	}
	d.byProposal[proposalID] = draw
	d.countsByChange[draw.changeID]++
}

// identifyJudges covers the policy, each validator's judge and the panel.
func (p *proposal) identifyJudges() signing.Digest {
	return signing.Hash("judges", p.domain.Rule.Digest[:], binary.BigEndian.AppendUint32(nil, p.panel.GetNumber()))
}

// interruptDraw drops a proposal that takes votes under a profile, at the end of the epoch.
func (l *Ledger) interruptDraw(p *proposal) {
	l.settleInterruptedDraw(p, false, true)
	l.removeProposal(p, false)
	l.cooldown.interrupted.addDraw(p.id, interruptedDraw{p.changeID, p.identifyJudges(), l.steadyMs})
}

// settleInterruptedDraw takes the end of p, which may be a retry. isCounted reports that p itself uses an attempt.
func (l *Ledger) settleInterruptedDraw(p *proposal, isCommitted, isCounted bool) {
	if draw, isRetry := l.cooldown.interrupted.byProposal[p.id]; isRetry {
		isSameDraw := isCounted && p.needsVotes() && p.domain.Rule != nil && p.identifyJudges() == draw.judgesID
		l.removeInterruptedDraw(p.id, !isCommitted && !isSameDraw)
	}
}

func (l *Ledger) removeInterruptedDraw(proposalID signing.Digest, isPenalized bool) {
	d := &l.cooldown.interrupted
	changeID := d.byProposal[proposalID].changeID
	if isPenalized {
		l.cooldown.exact.addDigest(changeID, l.getMonotonicTimeMs())
	}
	if d.countsByChange[changeID]--; d.countsByChange[changeID] == 0 {
		delete(d.countsByChange, changeID)
	}
	if delete(d.byProposal, proposalID); len(d.byProposal) == 0 {
		*d = interruptedDraws{}
	}
}

// expireInterruptedDraws moves the draws without a retry to the cooldown.
func (l *Ledger) expireInterruptedDraws(previousSteadyMs int64) {
	if l.steadyMs/resumptionCheckMs == previousSteadyMs/resumptionCheckMs {
		return
	}
	var expired []signing.Digest
	for proposalID, draw := range l.cooldown.interrupted.byProposal {
		if l.steadyMs-draw.droppedAtSteadyMs >= resumptionTimeoutMs && l.pending[proposalID] == nil {
			expired = append(expired, proposalID)
		}
	}
	slices.SortFunc(expired, signing.CompareDigests)
	for _, proposalID := range expired {
		l.removeInterruptedDraw(proposalID, true)
	}
}

// MayResumeDraw reports whether a later epoch may continue, or this one continues, the vote on the proposal.
func (l *Ledger) MayResumeDraw(proposalID signing.Digest) bool {
	_, isInterrupted := l.cooldown.interrupted.byProposal[proposalID]
	return isInterrupted || l.drain != nil && l.pending[proposalID] != nil
}

func (d *interruptedDraws) buildState() (messages []*pb.SnapshotInterruptedDraw) {
	for _, proposalID := range slices.SortedFunc(maps.Keys(d.byProposal), signing.CompareDigests) {
		draw := d.byProposal[proposalID]
		messages = append(messages, &pb.SnapshotInterruptedDraw{
			ProposalId: proposalID[:], ChangeId: draw.changeID[:], JudgesId: draw.judgesID[:],
			DroppedAtSteadyClockMs: draw.droppedAtSteadyMs,
		})
	}
	return messages
}

func (d *interruptedDraws) restoreDraws(messages []*pb.SnapshotInterruptedDraw) error {
	for index, message := range messages {
		proposalID, proposalErr := signing.DecodeDigest(message.GetProposalId())
		changeID, changeErr := signing.DecodeDigest(message.GetChangeId())
		judgesID, judgesErr := signing.DecodeDigest(message.GetJudgesId())
		if err := errors.Join(proposalErr, changeErr, judgesErr); err != nil {
			return fmt.Errorf("interrupted draw %d: %w", index, err)
		}
		d.addDraw(proposalID, interruptedDraw{changeID, judgesID, message.GetDroppedAtSteadyClockMs()})
	}
	return nil
}
