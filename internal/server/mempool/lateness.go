package mempool

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// latenessSampleWeight is the weight of one ballot in the moving average.
	latenessSampleWeight = 1.0 / 32
	// maxTimelyLateFraction is the share of late ballots from which a validator counts as often late.
	maxTimelyLateFraction = 0.25
)

// lateness measures how often the ballot with this validator's vote on a block misses the next block.
//
// A block needs only a quorum's votes, but a decision needs most of a panel, and so waits for such validators.
// They therefore send their verdicts ahead of their sync and their execution. See journal/decisions/round-timeline.md.
type lateness struct {
	lateFraction float64
}

// recordBlock takes each executed block.
func (l *lateness) recordBlock(header *pb.BlockHeader, batch *ledger.Batch, self int) {
	for _, included := range batch.Ballots {
		votedID := included.Signed.GetVotedBlockId()
		if !included.IsValid || int(included.Ballot.GetValidator()) != self || len(votedID) == 0 {
			continue
		}
		sample := 1.0
		if bytes.Equal(votedID, header.GetParentId()) {
			sample = 0
		}
		l.lateFraction += latenessSampleWeight * (sample - l.lateFraction)
	}
}

// IsOftenLate reports whether this validator's ballots often miss their block. With a single core it is false,
// because further ballots would cost more CPU time than they save.
func (o *Outbox) IsOftenLate() bool {
	return o.lateness.lateFraction > maxTimelyLateFraction && !o.config.HasSingleCore && !o.config.isLeader()
}

// SendAheadOfVote sends the queued content that needs no further sync.
func (o *Outbox) SendAheadOfVote() { o.sendWithoutVote() }
