package replica

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ballotContentBytes leaves room in a ballot for its fixed fields.
const ballotContentBytes = ballot.MaxBytes - 256

// outbox signs this validator's ballots, sends them to the leader and tracks them until they are finalized.
//
// Under load a ballot leaves with each block vote, so that one fsync covers the block and the acknowledged
// shards. A timer sends one when no block does.
type outbox struct {
	*Replica
	sequence   uint64
	sentAt     time.Duration
	isTimerSet bool
	// inFlight holds the ballots that are not yet finalized, oldest first.
	inFlight []sentBallot
	// executedSequence is that of the latest ballot of this run that the ledger has executed.
	executedSequence uint64
	// overdue is the ballot that all replicas are timing. No other is sent until it is finalized;
	// otherwise the leader could satisfy the watchers with a later ballot.
	overdue *pb.SignedBallot
}

type sentBallot struct {
	sequence uint64
	sentAt   time.Duration
	// finalizedHeight is the finalized height at sentAt.
	finalizedHeight uint64
	hasContent      bool
	signature       []byte
}

// isSettled reports whether the ballot with this sequence was finalized or given up.
func (o *outbox) isSettled(sequence uint64) bool {
	return len(o.inFlight) == 0 || sequence < o.inFlight[0].sequence
}

// getOldestContentAge returns the age of the oldest ballot with content in flight, or 0.
// A heartbeat does not count, because it may wait for idle intervals.
func (o *outbox) getOldestContentAge() time.Duration {
	for _, sent := range o.inFlight {
		if sent.hasContent {
			return o.getElapsed() - sent.sentAt
		}
	}
	return 0
}

func (o *outbox) getHeartbeatInterval() time.Duration {
	return o.getResponsiveWindow() / 4
}

// requestBallot makes sure that queued attempts and statements leave even if no block arrives.
func (o *outbox) requestBallot() {
	if o.isTimerSet {
		return
	}
	o.isTimerSet = true
	sequence, delay := o.sequence, max(o.sentAt+2*o.getBlockInterval()-o.getElapsed(), time.Millisecond)
	if o.expectsBlock() {
		delay = o.getBlockInterval()
	}
	o.config.Scheduler.RunAfter(delay, func() {
		o.isTimerSet = false
		switch isDue := o.sequence == sequence && !o.expectsBlock(); {
		case isDue && o.canSend():
			o.syncer.runAfterSync(func() {
				o.sendBallot()
				o.tickCore()
			})
		case !isDue && o.hasQueuedContent():
			o.requestBallot()
		}
	})
}

// expectsBlock reports whether a block vote will soon carry a ballot. Ballots between votes would add signatures
// and fsyncs to a slow round, and reach no earlier block.
func (o *outbox) expectsBlock() bool {
	return o.chain.hasUnfinalizedContent() && o.sentAt != 0 && o.getElapsed()-o.sentAt < o.getLeaderTimeout()/2
}

func (o *outbox) hasQueuedContent() bool {
	return o.voter.hasUnsent() || o.governor.hasUnsent() || o.claims.hasUnsent() || (o.ingress.hasUnsent() && o.chain.quotas.allowsAttempts(o.config.Self))
}

func (o *outbox) canSend() bool { return o.overdue == nil && o.isParticipating() && !o.isCutOff() }

// sendBallot sends the queued content, or a heartbeat if one is due.
func (o *outbox) sendBallot() {
	if !o.canSend() {
		return
	}
	signed := o.signBallot(o.sentAt == 0 || o.getElapsed()-o.sentAt >= o.getHeartbeatInterval())
	switch {
	case signed == nil:
	case o.chain.leader == o.config.Self:
		o.pool.add(o.config.Self, signed, o.getElapsed())
	default:
		o.config.Network.Send(o.chain.leader, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
	}
	if o.hasQueuedContent() {
		o.requestBallot()
	}
}

// signBallot returns nil if there is no content and allowsEmpty is false.
func (o *outbox) signBallot(allowsEmpty bool) *pb.SignedBallot {
	sequence := max(o.sequence, o.ledger.GetSequence(o.config.Self)) + 1
	action := o.governor.takeUnsent(sequence)
	segment := o.archiver.takeUnsent(sequence)
	claims, claimBytes := o.claims.takeUnsent(sequence)
	contentBytes := ballotContentBytes - claimBytes - len(action) - len(segment)
	maxAttemptBytes := contentBytes / 2
	if !o.chain.quotas.allowsAttempts(o.config.Self) {
		maxAttemptBytes = 0
	}
	attempts, attemptBytes := o.ingress.takeUnsent(sequence, maxAttemptBytes)
	statements := o.voter.takeStatements(sequence, contentBytes-attemptBytes)
	isEmpty := len(attempts) == 0 && len(statements) == 0 && len(action) == 0 && len(segment) == 0 && len(claims) == 0
	if isEmpty && !allowsEmpty {
		return nil
	}
	o.sequence, o.sentAt = sequence, o.getElapsed()
	signed := ballot.Sign(o.config.Log.Committee.Scope, o.config.Signer, &pb.Ballot{
		Validator:    uint32(o.config.Self),
		Sequence:     sequence,
		TimestampMs:  o.config.Scheduler.GetWallClockMs(),
		ClockBehind:  o.ledger.IsClockBehind(o.config.Scheduler.GetWallClockMs()),
		RequestsSeal: o.archiver.service.NeedsSeal(),
		Attempts:     attempts,
		SignedAction: action,
		Claims:       claims,
		Segment:      segment,

		UnusableValidators: o.prober.getReport().Encode(),
	}, statements)
	o.inFlight = append(o.inFlight, sentBallot{
		sequence: sequence, sentAt: o.sentAt, finalizedHeight: o.getFinalizedHeight(), hasContent: !isEmpty, signature: signed.GetSignature(),
	})
	return signed
}

func (o *outbox) handleExecuted(batch *ledger.Batch) {
	o.recordExecuted(batch)
	for _, included := range batch.Ballots {
		if included.IsValid && int(included.Ballot.GetValidator()) == o.config.Self {
			o.inFlight = slices.DeleteFunc(o.inFlight, func(sent sentBallot) bool { return sent.sequence == included.Ballot.GetSequence() })
		}
	}
	// Watchers stop timing at any sequence that reaches the overdue one, such as one from before a restart.
	if o.overdue != nil && o.ledger.GetSequence(o.config.Self) >= o.sequence {
		o.overdue, o.inFlight = nil, nil
		o.requestBallot()
	}
}

// restart gives up all ballots in flight and queues again whatever the ledger lacks.
func (o *outbox) restart() {
	o.inFlight, o.overdue, o.sentAt = nil, nil, 0
	o.ingress.requeueLost()
	o.voter.requeueLost()
	o.requestBallot()
}

// checkTimeouts sends a due heartbeat and reacts to a ballot that the leader has not finalized in time.
func (o *outbox) checkTimeouts() {
	if !o.isParticipating() || o.isCutOff() {
		o.inFlight, o.overdue = nil, nil
		return
	}
	now := o.getElapsed()
	if len(o.inFlight) == 0 || now-o.inFlight[0].sentAt < o.getOrderingTimeout() {
		if o.overdue != nil && o.chain.leader != o.config.Self {
			// A partition may have dropped it, and no other ballot leaves until it is finalized.
			o.config.Network.Send(o.chain.leader, runloop.LaneOrdering, wrapOverdueBallot(o.overdue))
		}
		if o.hasQueuedContent() || now-o.sentAt >= o.getHeartbeatInterval()+maintenanceInterval {
			o.requestBallot()
		}
		return
	}
	o.core.SuspectLeader(now)
	hasProgress := o.getFinalizedHeight() > o.inFlight[0].finalizedHeight
	if o.overdue == nil {
		o.restart()
		if !hasProgress {
			return // Every replica sees a stalled chain by itself.
		}
		o.overdue = o.signBallot(true)
	}
	o.inFlight[0].sentAt = now
	o.config.Logger.Warn("leader did not order a ballot in time", "sequence", o.sequence, "timeout", o.getOrderingTimeout())
	o.config.Network.Broadcast(runloop.LaneOrdering, wrapOverdueBallot(o.overdue))
	o.watcher.handleOverdueBallot(o.config.Self, o.overdue)
}
