package voting

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// sentFacts is the part of a ballot.Statement that a task remembers.
type sentFacts struct {
	Stored, Checked bool
	Vote            *pb.Vote
}

// findPosition returns the position by which a statement can refer to the attempt.
func (v *Voter) findPosition(t *task) (ballot.Position, bool) {
	if t.admitted != nil {
		return t.admitted.Position, true
	}
	return t.proposedAt, t.proposedAt.Height > v.config.Finalized.GetHeight()
}

// getGroupKey separates the statements whose positions may not resolve from all others.
func (v *Voter) getGroupKey(t *task) signing.Digest {
	switch {
	case t.admitted == nil: // The block may be orphaned.
		return t.proposedIn
	case !v.config.Speculative.ResolvesBlock(t.admitted.Position.Height): // The attempt may close before the ballot is ordered.
		return t.id
	default:
		return signing.Digest{}
	}
}

// setProposingBlock records the block that gives a position to an attempt that was not yet admitted.
// What was sent for its position in another block is sent again, because that block may be orphaned.
func (t *task) setProposingBlock(blockID signing.Digest) {
	if t.admitted == nil && t.proposedIn != blockID {
		t.proposedIn, t.sent, t.sentSequence = blockID, sentFacts{}, 0
	}
}

// markUnsent queues the task for the next ballot. A task without a position is queued when it gets one.
func (v *Voter) markUnsent(t *task) {
	v.activateTask(t)
	if _, hasPosition := v.findPosition(t); hasPosition && !t.isUnsent && !t.isRemoved {
		t.isUnsent, v.hasUrgentText = true, v.hasUrgentText || t.needsInlineText && t.vote != t.sent.Vote
		v.unsent = append(v.unsent, t)
		v.config.Outbox.RequestBallot()
	}
}

// HasUnsent reports whether a task may have a new statement.
func (v *Voter) HasUnsent() bool {
	if len(v.unsent) > 0 || len(v.uncut) == 0 {
		return len(v.unsent) > 0
	}
	selection := v.config.Author.StartSelection(v.hasUrgentText)
	return selection.TakesTexts()
}

// TakeStatements returns what is new about the queued tasks, within maxBytes, for the ballot with this sequence.
// It adds their texts to body.
func (v *Voter) TakeStatements(body *pb.Ballot, sequence uint64, maxBytes int) []ballot.Statement {
	selection := v.startSelection()
	statements := make([]ballot.Statement, 0, len(v.unsent))
	remaining := v.unsent[:0]
	for _, t := range v.unsent {
		position, hasPosition := v.findPosition(t)
		if t.isRemoved || !hasPosition {
			t.isUnsent = false
			continue
		}
		isShardDurable := t.shardSyncNumber != 0 && v.config.Syncer.IsSynced(t.shardSyncNumber)
		statement := ballot.Statement{
			Position: position, AttemptID: t.id, GroupKey: v.getGroupKey(t), Confirmations: t.confirmations,
			Stored: isShardDurable && !t.sent.Stored, Checked: t.isChecked && !t.sent.Checked && v.admitItems(t),
		}
		if t.vote != t.sent.Vote {
			if statement.Vote = t.vote; t.section != nil {
				statement.SharedRationale = &t.section.SharedDigest
			}
		}
		size := statement.GetMaxSize()
		if size > maxBytes || !v.config.Syncer.IsSynced(t.voteSyncNumber) {
			remaining = append(remaining, t)
			continue
		}
		if statement.SharedRationale != nil {
			textBytes, isAdded := selection.AddSection(t.section, maxBytes-size)
			if size += textBytes; !isAdded {
				statement.Vote, statement.SharedRationale = nil, nil
				v.markUncut(t)
			}
		}
		if statement.Stored || statement.Checked || statement.Vote != nil || len(statement.Confirmations) > 0 {
			maxBytes -= size
			statements = append(statements, statement)
			t.sent = sentFacts{Stored: isShardDurable, Checked: t.isChecked, Vote: cmp.Or(statement.Vote, t.sent.Vote)}
			t.sentSequence, t.confirmations = sequence, nil
		}
		if t.isUnsent = t.shardSyncNumber != 0 && !isShardDurable; t.isUnsent {
			remaining = append(remaining, t)
		}
	}
	clear(v.unsent[len(remaining):])
	v.unsent = remaining
	selection.FinishBallot(body, sequence)
	return statements
}

// RequeueLost queues the statements whose ballots are settled but which the ledger does not show, and the
// deferred votes that can wait no longer.
func (v *Voter) RequeueLost() {
	self := v.config.Self
	for _, t := range v.orderedTasks {
		if t.isRemoved || t.sentSequence == 0 || !v.config.Outbox.IsSettled(t.sentSequence) {
			continue
		}
		var recorded sentFacts
		awaitsBatch := false
		if attempt := t.admitted; attempt != nil {
			recorded.Stored = t.sent.Stored && attempt.StoredBy.Contains(self)
			recorded.Checked = t.sent.Checked && attempt.CheckedBy.Contains(self)
			verdict := attempt.GetVerdict(self)
			isDeferred := attempt.IsVoteDeferred(self) && t.sent.Vote == t.vote && verdict == t.vote.GetVerdict()
			if isDeferred && t.section != nil {
				if awaitsBatch = attempt.AwaitsRationales(self) && t.section.AwaitsBatch(); awaitsBatch {
					recorded.Vote = t.sent.Vote
				} else {
					t.needsInlineText = true
				}
			} else if isFinal(verdict) || verdict == t.sent.Vote.GetVerdict() || !attempt.NeedsVoteOf(self) {
				recorded.Vote = t.sent.Vote
			}
		}
		if !awaitsBatch {
			t.sentSequence = 0
		}
		if recorded.Stored != t.sent.Stored || recorded.Checked != t.sent.Checked || recorded.Vote != t.sent.Vote {
			t.sent = recorded
			v.markUnsent(t)
		}
	}
}

func isFinal(verdict pb.Verdict) bool {
	return verdict == pb.Verdict_VERDICT_ENDORSE || verdict == pb.Verdict_VERDICT_REJECT
}
