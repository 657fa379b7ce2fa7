package mempool

import (
	"bytes"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Outbox signs this validator's ballots, sends them to the leader and tracks them until they are finalized.
//
// Under load a ballot leaves with each block vote, so that one fsync covers the block and the acknowledged
// shards. A timer sends one when no block does.
type Outbox struct {
	config     Config
	pool       *ballotPool
	quotas     *quotas
	censorship *censorshipDetector

	sequence   uint64
	sentAt     time.Duration
	isTimerSet bool
	// inFlight holds the ballots that are not yet finalized, oldest first.
	inFlight []sentBallot
	// executedSequence is that of the latest ballot of this run that the ledger has executed.
	executedSequence uint64
	// overdue is the ballot that all replicas are timing. No other is sent until it is finalized;
	// otherwise the leader could satisfy the censorship detectors with a later ballot.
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

// IsSettled reports whether the ballot with this sequence was finalized or given up.
func (o *Outbox) IsSettled(sequence uint64) bool {
	return len(o.inFlight) == 0 || sequence < o.inFlight[0].sequence
}

// getOldestContentAge returns the age of the oldest ballot with content in flight, or 0.
// A heartbeat does not count, because it may wait for idle intervals.
func (o *Outbox) getOldestContentAge() time.Duration {
	for _, sent := range o.inFlight {
		if sent.hasContent {
			return o.config.GetElapsed() - sent.sentAt
		}
	}
	return 0
}

func (o *Outbox) getHeartbeatInterval() time.Duration {
	return o.config.GetResponsiveWindow() / 4
}

// RequestBallot makes sure that queued attempts and statements leave even if no block arrives.
func (o *Outbox) RequestBallot() {
	if o.isTimerSet {
		return
	}
	o.isTimerSet = true
	sequence, delay := o.sequence, max(o.sentAt+2*o.config.GetBlockInterval()-o.config.GetElapsed(), time.Millisecond)
	if o.expectsBlock() {
		delay = o.config.GetBlockInterval()
	}
	o.config.Scheduler.RunAfter(delay, func() {
		o.isTimerSet = false
		switch isDue := o.sequence == sequence && !o.expectsBlock(); {
		case isDue && o.canSend():
			o.config.Syncer.RunAfterSync(func() {
				o.SendBallot()
				o.config.Consensus.Tick()
			})
		case !isDue && o.hasQueuedContent():
			o.RequestBallot()
		}
	})
}

// expectsBlock reports whether a block vote will soon carry a ballot. Ballots between votes would add signatures
// and fsyncs to a slow round, and reach no earlier block.
func (o *Outbox) expectsBlock() bool {
	return o.config.Consensus.HasUnfinalizedContent() && o.sentAt != 0 && o.config.GetElapsed()-o.sentAt < o.config.GetLeaderTimeout()/2
}

func (o *Outbox) hasQueuedContent() bool {
	return o.config.Content.HasUnsent(o.quotas.allowsAttempts(o.config.Self))
}

func (o *Outbox) canSend() bool {
	return o.overdue == nil && o.config.Consensus.IsParticipating() && !o.config.Finalized.IsCutOff()
}

// SendBallot sends the queued content, or a heartbeat if one is due.
func (o *Outbox) SendBallot() {
	if !o.canSend() {
		return
	}
	signed := o.signBallot(o.sentAt == 0 || o.config.GetElapsed()-o.sentAt >= o.getHeartbeatInterval())
	switch {
	case signed == nil:
	case o.config.Consensus.GetLeader() == o.config.Self:
		o.pool.add(o.config.Self, signed, o.config.GetElapsed())
	default:
		o.config.Network.Send(o.config.Consensus.GetLeader(), runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
	}
	if o.hasQueuedContent() {
		o.RequestBallot()
	}
}

// signBallot returns nil if there is no content and allowsEmpty is false.
func (o *Outbox) signBallot(allowsEmpty bool) *pb.SignedBallot {
	sequence := max(o.sequence, o.config.Speculative.GetSequence(o.config.Self)) + 1
	body, statements := o.config.Content.TakeContent(sequence, o.quotas.allowsAttempts(o.config.Self))
	isEmpty := len(statements) == 0 && !ballot.HasContent(body)
	if isEmpty && !allowsEmpty {
		return nil
	}
	o.sequence, o.sentAt = sequence, o.config.GetElapsed()
	body.Validator, body.Sequence, body.TimestampMs = uint32(o.config.Self), sequence, o.config.Scheduler.GetWallClockMs()
	body.ClockBehind = o.config.Speculative.IsClockBehind(body.TimestampMs)
	signed := ballot.Sign(o.config.Log.Committee.Scope, o.config.Signer, body, statements)
	o.inFlight = append(o.inFlight, sentBallot{
		sequence: sequence, sentAt: o.sentAt, finalizedHeight: o.config.Finalized.GetHeight(), hasContent: !isEmpty, signature: signed.GetSignature(),
	})
	return signed
}

func (o *Outbox) handleExecuted(batch *ledger.Batch) {
	o.RecordExecuted(batch)
	for _, included := range batch.Ballots {
		if included.IsValid && int(included.Ballot.GetValidator()) == o.config.Self {
			o.inFlight = slices.DeleteFunc(o.inFlight, func(sent sentBallot) bool { return sent.sequence == included.Ballot.GetSequence() })
		}
	}
	// Censorship detectors stop timing at any sequence that reaches the overdue one, such as one from before a restart.
	if o.overdue != nil && o.config.Speculative.GetSequence(o.config.Self) >= o.sequence {
		o.overdue, o.inFlight = nil, nil
		o.RequestBallot()
	}
}

// restart gives up all ballots in flight and queues again whatever the ledger lacks.
func (o *Outbox) restart() {
	o.inFlight, o.overdue, o.sentAt = nil, nil, 0
	o.config.Content.RequeueLost()
	o.RequestBallot()
}

// checkTimeouts sends a due heartbeat and reacts to a ballot that the leader has not finalized in time.
func (o *Outbox) checkTimeouts() {
	if !o.config.Consensus.IsParticipating() || o.config.Finalized.IsCutOff() {
		o.inFlight, o.overdue = nil, nil
		return
	}
	now := o.config.GetElapsed()
	if len(o.inFlight) == 0 || now-o.inFlight[0].sentAt < o.config.GetOrderingTimeout() {
		if o.overdue != nil && o.config.Consensus.GetLeader() != o.config.Self {
			// A partition may have dropped it, and no other ballot leaves until it is finalized.
			o.config.Network.Send(o.config.Consensus.GetLeader(), runloop.LaneOrdering, wrapOverdueBallot(o.overdue))
		}
		if o.hasQueuedContent() || now-o.sentAt >= o.getHeartbeatInterval()+environment.MaintenanceInterval {
			o.RequestBallot()
		}
		return
	}
	o.config.Consensus.SuspectLeader()
	hasProgress := o.config.Finalized.GetHeight() > o.inFlight[0].finalizedHeight
	if o.overdue == nil {
		o.restart()
		if !hasProgress {
			return // Every replica sees a stalled chain by itself.
		}
		o.overdue = o.signBallot(true)
	}
	o.inFlight[0].sentAt = now
	o.config.Logger.Warn("leader did not order a ballot in time", "sequence", o.sequence, "timeout", o.config.GetOrderingTimeout())
	o.config.Network.Broadcast(runloop.LaneOrdering, wrapOverdueBallot(o.overdue))
	o.censorship.handleOverdueBallot(o.config.Self, o.overdue)
}

// RecordExecuted finds the ballots of this run in an executed batch.
// It compares signatures, because a ballot from before a restart can have any sequence.
func (o *Outbox) RecordExecuted(batch *ledger.Batch) {
	for _, included := range batch.Ballots {
		for _, sent := range o.inFlight {
			if included.IsValid && bytes.Equal(sent.signature, included.Signed.GetSignature()) {
				o.executedSequence = max(o.executedSequence, sent.sequence)
			}
		}
	}
}

// RequestHeartbeat makes a ballot due now, even without content.
func (o *Outbox) RequestHeartbeat() {
	o.sentAt = min(o.sentAt, o.config.GetElapsed()-o.getHeartbeatInterval())
	o.RequestBallot()
}

// GetSequence returns the sequence of the latest ballot that this run has signed.
func (o *Outbox) GetSequence() uint64 { return o.sequence }

// GetExecutedSequence returns the sequence of the latest ballot of this run that RecordExecuted has seen.
func (o *Outbox) GetExecutedSequence() uint64 { return o.executedSequence }
