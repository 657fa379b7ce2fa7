package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// watcher times the ballots that their authors report as overdue, so that a leader that omits
// the ballots of a few validators draws complaints from all.
//
// A watcher forwards the ballot to each leader itself. Any later ballot of the author satisfies it, and so does
// an author that exceeds its quota. Thus a faulty author cannot incriminate an honest leader.
type watcher struct {
	*Replica
	watches []watch
	// ignoredUntil holds, by peer, the end of the penalty for an invalid signature.
	ignoredUntil []time.Duration
}

// watch is the zero value unless a ballot is being timed.
type watch struct {
	signed   *pb.SignedBallot
	sequence uint64
	deadline time.Duration
}

func newWatcher(r *Replica) *watcher {
	validatorCount := r.config.Log.Committee.GetSize()
	return &watcher{Replica: r, watches: make([]watch, validatorCount), ignoredUntil: make([]time.Duration, validatorCount)}
}

func wrapOverdueBallot(signed *pb.SignedBallot) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}}
}

func (w *watcher) handleOverdueBallot(peer int, signed *pb.SignedBallot) {
	body, err := ballot.Decode(signed)
	if err != nil || int(body.GetValidator()) >= len(w.watches) || w.getElapsed() < w.ignoredUntil[peer] {
		return
	}
	author, sequence := int(body.GetValidator()), body.GetSequence()
	isLeader := w.chain.leader == w.config.Self
	// A forwarded ballot is pooled also by a replica that has not yet learned that it leads.
	shouldPool := (isLeader || peer != author) && w.pool.acceptsOverdue(author, sequence)
	shouldWatch := !isLeader && peer == author && w.watches[author].signed == nil && w.chain.quotas.allowsOverdue(author)
	if sequence <= w.ledger.GetSequence(author) || (!shouldPool && !shouldWatch) {
		return
	}
	if _, err := ballot.Verify(w.config.Log.Committee, signed); err != nil {
		w.ignoredUntil[peer] = w.getElapsed() + w.getOrderingTimeout()
		return
	}
	if shouldPool {
		w.pool.addOverdue(author, sequence, signed)
		return
	}
	w.watches[author] = watch{signed: signed, sequence: sequence}
	w.forwardBallot(author, w.getOrderingTimeout())
}

// forwardBallot hands a watched ballot to the leader, and restarts its timer.
func (w *watcher) forwardBallot(author int, timeout time.Duration) {
	watched := &w.watches[author]
	watched.deadline = w.getElapsed() + timeout
	if w.chain.leader != w.config.Self {
		w.config.Network.Send(w.chain.leader, runloop.LaneOrdering, wrapOverdueBallot(watched.signed))
	} else if w.pool.acceptsOverdue(author, watched.sequence) {
		w.pool.addOverdue(author, watched.sequence, watched.signed)
	}
}

// enterTerm keeps the watches, so that a second censoring leader has no more time than a silent one.
func (w *watcher) enterTerm() {
	for author, watched := range w.watches {
		if watched.signed != nil {
			w.forwardBallot(author, w.getLeaderTimeout()*3/2)
		}
	}
}

// dropSatisfied is called whenever the ledger has advanced.
func (w *watcher) dropSatisfied() {
	for author, watched := range w.watches {
		if watched.signed == nil {
			continue
		}
		if watched.sequence <= w.ledger.GetSequence(author) || !w.chain.quotas.allowsOverdue(author) {
			w.watches[author] = watch{}
		}
	}
}

func (w *watcher) checkTimeouts() {
	if !w.isParticipating() || w.isCutOff() {
		return
	}
	now := w.getElapsed()
	for author, watched := range w.watches {
		if watched.signed != nil && now >= watched.deadline {
			w.forwardBallot(author, w.getOrderingTimeout())
			w.core.SuspectLeader(now)
		}
	}
}
