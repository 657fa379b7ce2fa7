package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// deferredVotes holds the ordered votes on a proposal whose rationales are not durable yet.
//
// Invariants:
//
//  1. A deferred vote is in no entry and supports no citation, so no entry names a rationale that can be lost.
//  2. A deferred endorsement or rejection is final, because its verdict is public.
//  3. A deferred rejection counts against a commit, and a deferred dissent starts a cooldown. Otherwise whoever
//     delays a batch could choose the votes.
//  4. An attachment has only deferred voters, and is not empty. Between blocks, each voter's batch is pending.
type deferredVotes struct {
	verdicts
	attachments []attachment
	// awaitedUntilMs is the vote clock's time until which the newest of the votes extends the deadline.
	awaitedUntilMs int64
	// firstAttachment spares most proposals an allocation, and each vote a cache miss.
	firstAttachment [2]attachment
}

// deferralGraceMs exceeds the 2 s after which an author repeats a vote with its ciphertext, and the time to order that.
const deferralGraceMs = 4000

// attachment names votes that count once their validators' batches with this height and ordinal are durable.
// Authors cut their batches at the same heights, so one attachment usually has all votes of a proposal.
type attachment struct {
	// height is 0 for the block that is being applied, until attachVotes.
	height  uint64
	ordinal uint16
	voters  validatorset.Set
}

// IsVoteDeferred reports whether the validator's vote is ordered, and does not count until its rationale is durable.
func (a *Attempt) IsVoteDeferred(validator int) bool {
	return a.proposal.votes.deferred.getVerdict(validator) != pb.Verdict_VERDICT_UNSPECIFIED
}

// AwaitsRationales reports whether the validator's vote is deferred and attached to a pending batch.
// Any other deferred vote counts only if its validator repeats it.
func (a *Attempt) AwaitsRationales(validator int) bool {
	hasVoter := func(attached attachment) bool { return attached.voters.Contains(validator) }
	return slices.ContainsFunc(a.proposal.votes.deferred.attachments, hasVoter)
}

func (d *deferredVotes) getFinalVoters() validatorset.Set { return d.endorsedBy.Union(d.rejectedBy) }

func (d *deferredVotes) getVoters() validatorset.Set {
	voters := d.getFinalVoters()
	for index := range d.abstentions {
		voters.AddAll(&d.abstentions[index].validators)
	}
	return voters
}

func (d *deferredVotes) attachVote(validator int, ordinal uint16) {
	index := len(d.attachments) - 1
	for index >= 0 && (d.attachments[index].height != 0 || d.attachments[index].ordinal != ordinal) {
		index--
	}
	if len(d.attachments) == 0 {
		d.attachments = d.firstAttachment[:0]
	}
	if index < 0 {
		index, d.attachments = len(d.attachments), append(d.attachments, attachment{ordinal: ordinal})
	}
	d.attachments[index].voters.Add(validator)
}

func (d *deferredVotes) removeVote(validator int) {
	d.endorsedBy.Remove(validator)
	d.rejectedBy.Remove(validator)
	d.removeAbstention(validator)
	d.detachVotes(validatorset.New(validator))
}

func (d *deferredVotes) detachVotes(voters validatorset.Set) {
	keptCount := 0
	for index := range d.attachments {
		attached := &d.attachments[index]
		if attached.voters.RemoveAll(&voters); attached.voters.IsEmpty() {
			continue
		}
		if keptCount++; keptCount <= index {
			d.attachments[keptCount-1] = *attached
		}
	}
	d.attachments = d.attachments[:keptCount]
}

func (t *voteTable) getOrderedVerdict(validator int) pb.Verdict {
	if verdict := t.deferred.getVerdict(validator); verdict != pb.Verdict_VERDICT_UNSPECIFIED {
		return verdict
	}
	return t.getVerdict(validator)
}

func (t *voteTable) getOrderedRejecters() validatorset.Set {
	return t.rejectedBy.Union(t.deferred.rejectedBy)
}

func (t *voteTable) getOrderedDissenters() validatorset.Set {
	return t.getDissenters().Union(t.deferred.getDissenters())
}

// repeatVote takes a vote that equals the validator's ordered one. Its result is that of applyVote.
func (t *voteTable) repeatVote(validator int, ordinal uint16) (isChanged bool) {
	isDeferred := t.deferred.getVerdict(validator) != pb.Verdict_VERDICT_UNSPECIFIED
	if isDeferred || ordinal != 0 {
		t.repeatedBy.Add(validator)
	}
	if isDeferred && ordinal != 0 {
		t.deferred.attachVote(validator, ordinal)
	}
	return isDeferred && ordinal == 0 && t.countDeferred(validatorset.New(validator))
}

// countDeferred makes the deferred votes of voters count. Its result is that of applyVote.
func (t *voteTable) countDeferred(voters validatorset.Set) (isChanged bool) {
	d := &t.deferred
	endorsers, rejecters := d.endorsedBy.Intersect(voters), d.rejectedBy.Intersect(voters)
	d.endorsedBy.RemoveAll(&voters)
	d.rejectedBy.RemoveAll(&voters)
	t.endorsedBy.AddAll(&endorsers)
	t.rejectedBy.AddAll(&rejecters)
	if len(t.abstentions)+len(d.abstentions) > 0 {
		for validator := range voters.All() {
			if index := d.findAbstention(validator); index >= 0 {
				t.setAbstention(validator, d.abstentions[index].reason, d.abstentions[index].missingObligation)
				d.removeAbstention(validator)
			} else {
				t.removeAbstention(validator)
			}
		}
	}
	d.detachVotes(voters)
	t.irrelevantCount -= voters.Count()
	return endorsers != voters || t.irrelevantCount < 0
}

// discardDeferred leaves the table that the entry records.
func (t *voteTable) discardDeferred() {
	t.repeatedBy = t.repeatedBy.Subtract(t.deferred.getVoters())
	if citers := t.deferred.getFinalVoters(); !citers.IsEmpty() {
		t.removeCiters(citers)
	}
	t.deferred = deferredVotes{}
}

// hasUnrecordedDissent reports whether deferred rejections forbid the commit that the tally gives.
func (p *proposal) hasUnrecordedDissent(tally policy.Tally) bool {
	return !p.votes.deferred.rejectedBy.IsEmpty() && !p.commitsDespite(tally, p.votes.getOrderedRejecters())
}

// awaitsDeferredVotes reports whether the deadline of a proposal waits for recent deferred votes that can change its
// result.
// Only a validator's first deferred vote starts that wait, so each liar adds at most deferralGraceMs.
func (l *Ledger) awaitsDeferredVotes(p *proposal, tally policy.Tally) bool {
	d := &p.votes.deferred
	return p.domain.voteMs < min(d.awaitedUntilMs, l.getExtendedDeadlineMs(p)+deferralGraceMs) &&
		(!d.rejectedBy.IsEmpty() || !d.endorsedBy.IsEmpty() && l.wouldCommitWith(p, tally, d.endorsedBy))
}

// attachVotes follows the current block's votes on p. It detaches those whose batches were not admitted.
func (l *Ledger) attachVotes(p *proposal) {
	d, height := &p.votes.deferred, l.header.GetHeight()
	if len(d.attachments) == 0 || d.attachments[len(d.attachments)-1].height != 0 {
		return
	}
	block := l.findRationaleBlock(height)
	for index := range d.attachments {
		if attached := &d.attachments[index]; attached.height == 0 {
			attached.height, attached.voters = height, attached.voters.Intersect(block.getAuthors(attached.ordinal))
		}
	}
	if d.detachVotes(validatorset.Set{}); d.hasAttachment(height) {
		if block.proposals == nil {
			block.proposals = make([]*proposal, 0, len(l.statements.votedOn))
		}
		block.proposals = append(block.proposals, p)
	}
}

func (d *deferredVotes) hasAttachment(height uint64) bool {
	for index := range d.attachments {
		if d.attachments[index].height == height {
			return true
		}
	}
	return false
}

// releaseVotes detaches the votes from the block's batches of authors with this ordinal, and with isDurable makes them
// count.
func (l *Ledger) releaseVotes(block *rationaleBlock, ordinal uint16, authors validatorset.Set, isDurable bool) {
	kept, released := block.proposals[:0], &attachment{block.height, ordinal, authors}
	for proposals := range slices.Chunk(block.proposals, preloadCount) {
		var sum uint64
		for _, p := range proposals {
			sum += p.votes.preloadVerdicts()
		}
		l.statements.preloadedSum = sum
		for _, p := range proposals {
			l.releaseVotesOn(p, released, isDurable)
			if p.votes.deferred.hasAttachment(block.height) {
				kept = append(kept, p)
			}
		}
	}
	clear(block.proposals[len(kept):])
	block.proposals = kept
}

func (l *Ledger) releaseVotesOn(p *proposal, released *attachment, isDurable bool) {
	l.preserveProposal(p)
	d := &p.votes.deferred
	index := 0
	for index < len(d.attachments) &&
		(d.attachments[index].height != released.height || d.attachments[index].ordinal != released.ordinal) {
		index++
	}
	switch {
	case index == len(d.attachments):
	case !isDurable:
		d.attachments[index].voters = d.attachments[index].voters.Subtract(released.voters)
		d.detachVotes(validatorset.Set{})
	default:
		voters := d.attachments[index].voters.Intersect(released.voters)
		if !voters.IsEmpty() && p.votes.countDeferred(voters) {
			l.markChanged(p)
		}
	}
}

// restoreDeferredVotes must follow restoreRationaleBlocks.
func (l *Ledger) restoreDeferredVotes(p *proposal, message *pb.SnapshotProposal, bitmaps *bitmapDecoder) error {
	d := &p.votes.deferred
	d.verdicts, d.awaitedUntilMs = decodeVerdicts(message.GetDeferredVotes(), bitmaps), message.GetDeferredUntilMs()
	for _, source := range message.GetAttachments() {
		block := l.findRationaleBlock(source.GetHeight())
		if block == nil || source.GetOrdinal() > math.MaxUint16 {
			return fmt.Errorf("no pending batch of rationales has height %d and ordinal %d", source.GetHeight(),
				source.GetOrdinal())
		}
		if !d.hasAttachment(block.height) {
			block.proposals = append(block.proposals, p)
		}
		d.attachments = append(d.attachments, attachment{
			height: block.height, ordinal: uint16(source.GetOrdinal()), voters: bitmaps.decodeSet(source.GetVoters()),
		})
	}
	return nil
}
