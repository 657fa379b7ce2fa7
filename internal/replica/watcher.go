package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// watcher times the ballots that their authors report as overdue, so that a leader that omits
// the ballots of a few validators draws complaints from all.
//
// A watcher forwards the ballot to the leader itself, and any later ballot of the author satisfies it.
// Thus a faulty author cannot incriminate an honest leader.
type watcher struct {
	*Replica
	watches []watch
}

type watch struct {
	sequence  uint64
	startedAt time.Duration
}

func newWatcher(r *Replica) *watcher {
	return &watcher{Replica: r, watches: make([]watch, r.config.Log.Committee.GetSize())}
}

func wrapOverdueBallot(signed *pb.SignedBallot) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}}
}

func (w *watcher) reset() { clear(w.watches) }

func (w *watcher) isWatching(author int) bool {
	return w.watches[author].sequence > w.ledger.GetSequence(author)
}

func (w *watcher) handleOverdueBallot(peer int, signed *pb.SignedBallot) {
	body, err := ballot.Decode(signed)
	if err != nil || int(body.GetValidator()) >= len(w.watches) {
		return
	}
	author, sequence := int(body.GetValidator()), body.GetSequence()
	isLeader := w.chain.leader == w.config.Self
	// A forwarded ballot is pooled also by a replica that has not yet learned that it leads.
	shouldPool := (isLeader || peer != author) && w.pool.acceptsOverdue(author, sequence)
	shouldWatch := !isLeader && peer == author && !w.isWatching(author)
	if sequence <= w.ledger.GetSequence(author) || (!shouldPool && !shouldWatch) {
		return
	}
	if _, err := ballot.Verify(w.config.Log.Committee, signed); err != nil {
		return
	}
	if shouldPool {
		w.pool.addOverdue(author, sequence, signed)
		return
	}
	w.watches[author] = watch{sequence: sequence, startedAt: w.getElapsed()}
	w.config.Network.Send(w.chain.leader, runloop.LaneOrdering, wrapOverdueBallot(signed))
}

func (w *watcher) checkTimeouts() {
	now := w.getElapsed()
	for author, watched := range w.watches {
		if w.isWatching(author) && now-watched.startedAt >= w.getOrderingTimeout() {
			w.watches[author] = watch{}
			if w.isParticipating() {
				w.core.SuspectLeader(now)
			}
		}
	}
}
