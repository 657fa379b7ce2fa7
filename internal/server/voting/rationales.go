package voting

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Invariant: a ballot names a rationale only after a finalized block has made its bundle durable. So no loss of its author can lose the text.
// A vote waits for that without a timeout, because the dispersal needs no other quorum than the storage of evidence.
// Only the limits of the dispersal end the wait, and the vote then has no rationale.

// Dispersal makes the queued rationales durable. It calls ReleaseVotes after each bundle.
type Dispersal interface {
	// AcceptsTexts reports whether a further text would be within the limits.
	AcceptsTexts() bool
	// IsBlocked reports whether a limit stops the texts that are queued.
	IsBlocked() bool
	// RequestBundle must follow each new text.
	RequestBundle()
}

// storeRationale queues text, which may be nil, for dispersal, and returns the vote that gets its digest.
func (v *Voter) storeRationale(t *task, vote *pb.Vote, text *rationale.Encrypted) *pb.Vote {
	vote = omitRationale(vote)
	if t.rationale, t.rationaleText = nil, ""; text != nil && v.config.Store.GetRationaleQueueUsage() < 1 && v.config.Dispersal.AcceptsTexts() {
		position, _ := v.findPosition(t)
		t.rationale, t.rationaleText = v.rationales.AddText(text, vote, max(v.config.Finalized.GetHeight(), position.Height)), text.Text
		v.undispersed = append(v.undispersed, t)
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

// FlushTexts queues the texts that would share a digest with later ones.
func (v *Voter) FlushTexts() { v.rationales.Flush() }

// ReleaseVotes sends the votes whose rationales have become durable. If the dispersal is blocked, it sends the others without theirs.
func (v *Voter) ReleaseVotes() {
	isBlocked := len(v.undispersed) > 0 && v.config.Dispersal.IsBlocked()
	var released []*task
	v.undispersed = slices.DeleteFunc(v.undispersed, func(t *task) bool {
		if v.awaitsDispersal(t) && !t.isRemoved {
			if !isBlocked {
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
