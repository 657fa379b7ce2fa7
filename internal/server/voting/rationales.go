package voting

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Invariant: a ballot names a rationale only after a finalized block has made its bundle durable. So no loss of its author can lose the text.
// A decision must not depend on the dispersal, which needs the author's own links to a quorum and the budgets of those holders.
// So the wait also ends when the dispersal is blocked, after maxDispersalWait, and before the decision deadline. The vote then has no rationale.

const (
	// maxDispersalWait is in ordering time. It bounds the wait behind a backlog of bundles of which none stalls.
	maxDispersalWait = 5 * time.Second
	// deadlineMarginMs is the end of decision_deadline_ms, at most half of it, that is reserved for the ordering of a vote.
	deadlineMarginMs = 1500
)

// Dispersal makes the queued rationales durable. It calls ReleaseVotes after each bundle.
type Dispersal interface {
	// AcceptsTexts reports whether a further text would be within the limits.
	AcceptsTexts() bool
	// IsBlocked reports whether a limit or a stalled bundle stops the texts that are queued, or failed terms have left no time for them.
	IsBlocked() bool
	// GetOrderingTime returns a clock that advances only while blocks are finalized.
	GetOrderingTime() time.Duration
	// RequestBundle must follow each new text.
	RequestBundle()
}

// storeRationale queues text, which may be nil, for dispersal, and returns the vote that gets its digest.
func (v *Voter) storeRationale(t *task, vote *pb.Vote, text *rationale.Encrypted) *pb.Vote {
	vote = omitRationale(vote)
	if t.rationale, t.rationaleText = nil, ""; text != nil && v.config.Store.GetRationaleQueueUsage() < 1 && v.config.Dispersal.AcceptsTexts() && !v.isDecisionDue(t) {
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
	return t.admitted.GetVotingTimeMs() >= deadlineMs-min(deadlineMarginMs, deadlineMs/2)
}

// FlushTexts queues the texts that would share a digest with later ones.
func (v *Voter) FlushTexts() { v.rationales.Flush() }

// ReleaseVotes sends the votes whose rationales have become durable. It sends the others without theirs if the dispersal is blocked or they can wait no longer.
func (v *Voter) ReleaseVotes() {
	isBlocked := len(v.undispersed) > 0 && v.config.Dispersal.IsBlocked()
	var released []*task
	omittedCount := 0
	v.undispersed = slices.DeleteFunc(v.undispersed, func(t *task) bool {
		if v.awaitsDispersal(t) && !t.isRemoved {
			if !isBlocked && v.config.Dispersal.GetOrderingTime() < t.dispersalDeadline && !v.isDecisionDue(t) {
				return false
			}
			omittedCount++
			t.vote, t.rationale, t.rationaleText = omitRationale(t.vote), nil, ""
		}
		released = append(released, t)
		return true
	})
	if omittedCount > 0 {
		v.config.Logger.Warn("votes omit their rationales, which a quorum has not stored in time", "vote_count", omittedCount)
	}
	for _, t := range released {
		v.markUnsent(t)
	}
}
