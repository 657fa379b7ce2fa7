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
	// startedAtMs is the wall clock time at which the ballot arrived.
	startedAtMs int64
	// obsoleteAtMs is the ledger time that shows that the other replicas are not timing the ballot.
	obsoleteAtMs int64
}

func newWatcher(r *Replica) *watcher {
	validatorCount := r.config.Log.Committee.GetSize()
	return &watcher{Replica: r, watches: make([]watch, validatorCount), ignoredUntil: make([]time.Duration, validatorCount)}
}

func wrapOverdueBallot(signed *pb.SignedBallot) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_OverdueBallot{OverdueBallot: signed}}
}

// getTimestampMs returns the timestamp of this validator's next ballot. It stands still while a ballot is overdue,
// and so does ledger time. Otherwise leaders could omit a lineage until it counts as unresponsive, and thereby
// commit a change that it rejects. It also stands still in a long stall, because a later leader could order the
// ballots of the stall in quick succession, and so use up a lineage's window before any ballot is overdue.
func (w *watcher) getTimestampMs() int64 {
	excessStall := max(w.getElapsed()-w.chain.finalizedAt-w.getOrderingTimeout(), 0)
	timestampMs := w.config.Scheduler.GetWallClockMs() - excessStall.Milliseconds()
	for _, watched := range w.watches {
		if watched.signed != nil {
			timestampMs = min(timestampMs, watched.startedAtMs)
		}
	}
	return timestampMs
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
	nowMs := w.config.Scheduler.GetWallClockMs()
	obsoleteAtMs := max(nowMs, w.ledger.GetTimeMs()) + w.config.Log.Parameters.GetResponsiveWindowMs()
	w.watches[author] = watch{signed: signed, sequence: sequence, startedAtMs: nowMs, obsoleteAtMs: obsoleteAtMs}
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
		if watched.sequence <= w.ledger.GetSequence(author) || !w.chain.quotas.allowsOverdue(author) || w.ledger.GetTimeMs() > watched.obsoleteAtMs {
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
