package mempool

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// censorshipDetector times the ballots that their authors report as overdue, so that a leader that omits
// the ballots of a few validators draws complaints from all.
//
// A detector forwards the ballot to each leader itself. Any later ballot of the author satisfies it, and so does
// an author that exceeds its quota. Thus a faulty author cannot incriminate an honest leader.
type censorshipDetector struct {
	config Config
	pool   *ballotPool
	quotas *quotas
	timers []ballotTimer
	// ignoredUntil holds, by peer, the end of the penalty for an invalid signature.
	ignoredUntil []time.Duration
}

// ballotTimer is the zero value unless a ballot is being timed.
type ballotTimer struct {
	signed   *pb.SignedBallot
	sequence uint64
	deadline time.Duration
}

func wrapOverdueBallot(signed *pb.SignedBallot) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}}
}

func (d *censorshipDetector) handleOverdueBallot(peer int, signed *pb.SignedBallot) {
	body, err := ballot.Decode(signed)
	if err != nil || int(body.GetValidator()) >= len(d.timers) || d.config.GetElapsed() < d.ignoredUntil[peer] {
		return
	}
	author, sequence := int(body.GetValidator()), body.GetSequence()
	isLeader := d.config.Consensus.GetLeader() == d.config.Self
	// A forwarded ballot is pooled also by a replica that has not yet learned that it leads.
	shouldPool := (isLeader || peer != author) && d.pool.acceptsOverdue(author, sequence)
	shouldTime := !isLeader && peer == author && d.timers[author].signed == nil && d.quotas.allowsOverdue(author)
	if sequence <= d.config.Speculative.GetSequence(author) || (!shouldPool && !shouldTime) {
		return
	}
	if _, err := ballot.Verify(d.config.Log.Committee, signed); err != nil {
		d.ignoredUntil[peer] = d.config.GetElapsed() + d.config.GetOrderingTimeout()
		return
	}
	if shouldPool {
		d.pool.addOverdue(author, sequence, signed)
		return
	}
	d.timers[author] = ballotTimer{signed: signed, sequence: sequence}
	d.forwardBallot(author, d.config.GetOrderingTimeout())
}

// forwardBallot hands a timed ballot to the leader, and restarts its timer.
func (d *censorshipDetector) forwardBallot(author int, timeout time.Duration) {
	timer := &d.timers[author]
	timer.deadline = d.config.GetElapsed() + timeout
	if d.config.Consensus.GetLeader() != d.config.Self {
		d.config.Network.Send(d.config.Consensus.GetLeader(), runloop.LaneOrdering, wrapOverdueBallot(timer.signed))
	} else if d.pool.acceptsOverdue(author, timer.sequence) {
		d.pool.addOverdue(author, timer.sequence, timer.signed)
	}
}

// enterTerm keeps the timers, so that a second censoring leader has no more time than a silent one.
func (d *censorshipDetector) enterTerm() {
	for author, timer := range d.timers {
		if timer.signed != nil {
			d.forwardBallot(author, d.config.GetLeaderTimeout()*3/2)
		}
	}
}

// dropSatisfied is called whenever the ledger has advanced.
func (d *censorshipDetector) dropSatisfied() {
	for author, timer := range d.timers {
		if timer.signed == nil {
			continue
		}
		if timer.sequence <= d.config.Speculative.GetSequence(author) || !d.quotas.allowsOverdue(author) {
			d.timers[author] = ballotTimer{}
		}
	}
}

func (d *censorshipDetector) checkTimeouts() {
	if !d.config.Consensus.IsParticipating() || d.config.Finalized.IsCutOff() {
		return
	}
	now := d.config.GetElapsed()
	for author, timer := range d.timers {
		if timer.signed != nil && now >= timer.deadline {
			d.forwardBallot(author, d.config.GetOrderingTimeout())
			d.config.Consensus.SuspectLeader()
		}
	}
}
