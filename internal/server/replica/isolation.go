package replica

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// pingRecord holds the state of confirmRoundTrips.
type pingRecord struct {
	// sentAt is the time of the latest ping that each peer has answered, or 0.
	sentAt [validatorset.MaxValidators]time.Duration
	// finalizedHeights holds the height in each of those answers.
	finalizedHeights [validatorset.MaxValidators]uint64
	nextPingAt       time.Duration
}

func (r *Replica) answerPing(peer int, ping *pb.Ping) {
	answer := &pb.Ping{SentAtNs: ping.GetSentAtNs()}
	if ping != nil && ping.FinalizedHeight != nil {
		answer.FinalizedHeight = new(r.finalized.GetHeight())
	}
	r.config.Network.Send(peer, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_PingAnswer{PingAnswer: answer}})
}

func (r *Replica) handlePingAnswer(peer int, ping *pb.Ping) {
	if ping != nil && ping.FinalizedHeight != nil {
		r.pings.sentAt[peer], r.pings.finalizedHeights[peer] = min(time.Duration(ping.GetSentAtNs()), r.environment.GetElapsed()), ping.GetFinalizedHeight()
	}
	r.mempool.HandlePingAnswer(peer, ping)
}

// RunIsolationCheck runs done on the loop: with nil if the replica has finalized a block within the leader timeout, or has caught up
// with t peers, and in both cases receives its messages in time, or if it is read-only. Otherwise it may have missed a redaction or
// a revocation, and done gets an ingress.ErrUnavailable. Unlike RunReadBarrier, it needs no quorum and orders nothing.
func (r *Replica) RunIsolationCheck(done func(error)) {
	startedAt := r.environment.GetElapsed()
	deadline := startedAt + 2*r.environment.GetOrderingTimeout()
	var repeatCheck func()
	repeatCheck = func() {
		if err := r.checkNotIsolated(startedAt); err == nil || r.environment.GetElapsed() > deadline {
			done(err)
			return
		}
		r.Tick()
		r.config.Scheduler.RunAfter(r.environment.GetBlockInterval(), repeatCheck)
	}
	repeatCheck()
}

func (r *Replica) checkNotIsolated(startedAt time.Duration) error {
	switch {
	case r.config.IsReadOnly:
		return nil
	case !r.core.GetStatus().IsCaughtUp:
		return ingress.ErrCatchingUp
	}
	// Blocks and certificates that a link has queued arrive at the usual rate. The clocks only decide whether to measure that delay.
	var delayErr error
	if lag := time.Duration(r.config.Scheduler.GetWallClockMs()-r.finalized.GetTimeMs()) * time.Millisecond; lag.Abs() > r.environment.GetOrderingTimeout() {
		delayErr = r.confirmRoundTrips(startedAt - r.environment.GetLeaderTimeout())
	}
	if r.finalized.GetStallDuration() > r.environment.GetLeaderTimeout() {
		if err := r.core.ConfirmPeerContact(r.environment.GetElapsed()); err != nil {
			return fmt.Errorf("%w: no block was finalized for %v, and %w", ingress.ErrUnavailable, r.finalized.GetStallDuration(), err)
		}
	}
	return delayErr
}

// confirmRoundTrips returns nil if t peers have answered a ping that was sent after minSentAt, with a height that is
// finalized here too. Otherwise it pings them.
func (r *Replica) confirmRoundTrips(minSentAt time.Duration) error {
	answerCount, minAnswerCount := 0, r.config.Log.Committee.GetFaultTolerance()
	for peer, sentAt := range r.pings.sentAt[:] {
		if sentAt > max(minSentAt, 0) && r.pings.finalizedHeights[peer] <= r.finalized.GetHeight() {
			answerCount++
		}
	}
	if answerCount >= minAnswerCount {
		return nil
	}
	if now := r.environment.GetElapsed(); now >= r.pings.nextPingAt {
		r.pings.nextPingAt = now + r.environment.GetLeaderTimeout()/2
		r.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ping{Ping: &pb.Ping{SentAtNs: int64(now), FinalizedHeight: new(r.finalized.GetHeight())}}})
	}
	return fmt.Errorf("%w: ledger time differs from the wall clock, and %d peers have answered a recent ping without being ahead, expected at least %d", ingress.ErrUnavailable, answerCount, minAnswerCount)
}
