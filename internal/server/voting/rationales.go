package voting

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Invariant: a ballot names a rationale only after a finalized block has made its bundle durable. So no loss of its author can lose the text.
// A decision must not depend on the dispersal, which needs the author's own links to a quorum and the budgets of those holders.
// So the wait also ends when the dispersal is blocked, after maxDispersalWait, and before the deadline that the ledger applies. The vote then has no rationale.

const (
	// maxDispersalWait is in ordering time. It bounds the wait behind a backlog of bundles of which none stalls.
	maxDispersalWait = 5 * time.Second
	// deadlineMarginMs is the time before a deadline, at most half of decision_deadline_ms, that is reserved for the ordering of a vote.
	deadlineMarginMs = 1500
)

// Dispersal makes the queued rationales durable. It calls ReleaseVotes after each bundle.
type Dispersal interface {
	// HasBudget reports whether the holders would accept a further text.
	HasBudget() bool
	// IsBlocked reports whether a limit or a stalled bundle stops the texts that are queued, or failed terms have left no time for them.
	IsBlocked() bool
	// GetOrderingTime returns a clock that advances only while blocks are finalized.
	GetOrderingTime() time.Duration
	// RequestBundle must follow each new text.
	RequestBundle()
}

// storeRationale queues the text of result for dispersal, and returns the vote that gets its digest.
func (v *Voter) storeRationale(t *task, result *callResult) *pb.Vote {
	vote, text := omitRationale(result.judgment.Vote), result.rationale
	switch t.rationale, t.rationaleText = nil, ""; {
	case text == nil && result.omissionCause == "": // The judge gave no text.
	case text == nil:
		v.omissions.addVote(result.omissionCause)
	case v.config.Store.GetRationaleQueueUsage() >= 1:
		v.omissions.addVote(omissionQueueFull)
	case v.config.Dispersal.IsBlocked():
		v.omissions.addVote(omissionDispersalBlocked)
	case !v.config.Dispersal.HasBudget():
		v.omissions.addVote(omissionBudgetExceeded)
	case v.isDecisionDue(t):
		v.omissions.addVote(omissionDecisionDue)
	default:
		position, _ := v.findPosition(t)
		t.rationale, t.rationaleText = v.rationales.AddText(text, vote, max(v.config.Finalized.GetHeight(), position.Height)), text.Text
		t.dispersalDeadline, v.undispersed = v.config.Dispersal.GetOrderingTime()+maxDispersalWait, append(v.undispersed, t)
		v.config.Dispersal.RequestBundle()
	}
	return vote
}

func omitRationale(vote *pb.Vote) *pb.Vote {
	return &pb.Vote{Verdict: vote.GetVerdict(), Citations: vote.GetCitations(), AbstentionReason: vote.GetAbstentionReason(), MissingObligation: vote.GetMissingObligation()}
}

func (v *Voter) awaitsDispersal(t *task) bool {
	return t.rationale != nil && !v.rationales.IsDurable(t.rationale)
}

// isDecisionDue reports whether a further delay of the vote could escalate the proposal of the admitted task.
func (v *Voter) isDecisionDue(t *task) bool {
	deadlineMs := v.config.Log.Parameters.GetDecisionDeadlineMs()
	return v.config.Speculative.IsVoteDue(t.id, v.config.Self, min(deadlineMarginMs, deadlineMs/2))
}

// FlushTexts queues the texts that would share a digest with later ones.
func (v *Voter) FlushTexts() { v.rationales.Flush() }

// ReleaseVotes sends the votes whose rationales have become durable. It sends the others without theirs if the dispersal is blocked or they can wait no longer.
func (v *Voter) ReleaseVotes() {
	isBlocked := len(v.undispersed) > 0 && v.config.Dispersal.IsBlocked()
	var released []*task
	v.undispersed = slices.DeleteFunc(v.undispersed, func(t *task) bool {
		if v.awaitsDispersal(t) && !t.isRemoved {
			switch {
			case isBlocked:
				v.omissions.addVote(omissionDispersalBlocked)
			case v.config.Dispersal.GetOrderingTime() >= t.dispersalDeadline:
				v.omissions.addVote(omissionDispersalTimeout)
			case v.isDecisionDue(t):
				v.omissions.addVote(omissionDecisionDue)
			default:
				return false
			}
			t.vote, t.rationale, t.rationaleText = omitRationale(t.vote), nil, ""
		}
		released = append(released, t)
		return true
	})
	for _, t := range released {
		v.markUnsent(t)
	}
}
