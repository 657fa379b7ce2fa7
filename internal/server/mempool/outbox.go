package mempool

import (
	"bytes"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/leadermonitor"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// firstBallotBytes limits the first ballots and the first overdue ballot of a term, so that a change of the term costs
	// the same with any backlog. The limit doubles up to ballot.MaxBytes.
	firstBallotBytes = minShareBytes
	// maxUnexecutedBallots bounds the bytes that wait for a slow leader, as a multiple of the size limit.
	maxUnexecutedBallots = 3
)

func getMaxBallotBytes(doublingCount uint64) int {
	return min(firstBallotBytes<<min(doublingCount, 8), ballot.MaxBytes)
}

// Outbox signs this validator's ballots, sends them to the leader and tracks them until they are finalized.
//
// Under load a ballot leaves with each block vote, so that one fsync covers the block and the acknowledged
// shards. A timer sends one when no block does.
type Outbox struct {
	config  Config
	pool    *ballotPool
	quotas  *quotas
	monitor *leadermonitor.Monitor

	sequence   uint64
	sentAt     time.Duration
	isTimerSet bool
	// isUrgent makes the next ballot leave, and the leader order it at once, even without content.
	isUrgent bool
	// executedRound is that of the term's last executed block, and overdueCount counts the term's overdue ballots.
	executedRound, overdueCount uint64
	// inFlight holds the ballots that are not yet finalized, oldest first.
	inFlight []sentBallot
	// executedSequence is that of the latest ballot of this run that the ledger has executed.
	executedSequence uint64
	// overdue is the ballot that all replicas are timing. No other is sent until it is finalized;
	// otherwise the leader could stop their timers with a later ballot.
	overdue *pb.SignedBallot
	// queueTime is the time for which the last overdue ballot has held back the content of the next.
	queueTime time.Duration
}

type sentBallot struct {
	leadermonitor.OwnBallot
	sequence uint64
	body     []byte
}

// IsSettled reports whether the ballot with this sequence was finalized or given up.
func (o *Outbox) IsSettled(sequence uint64) bool {
	return len(o.inFlight) == 0 || sequence < o.inFlight[0].sequence
}

func (o *Outbox) listInFlight(yield func(leadermonitor.OwnBallot) bool) {
	for _, sent := range o.inFlight {
		if !yield(sent.OwnBallot) {
			return
		}
	}
}

func (o *Outbox) hasContentInFlight() bool {
	return slices.ContainsFunc(o.inFlight, func(sent sentBallot) bool { return sent.HasContent })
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
			o.sendAfterSync()
		case !isDue && o.hasQueuedContent():
			o.RequestBallot()
		}
	})
}

// sendAfterSync sends a ballot without a block vote.
func (o *Outbox) sendAfterSync() {
	o.config.Syncer.RunAfterSync(func() {
		o.sendWithoutVote()
		o.config.Consensus.Tick()
	})
}

func (o *Outbox) sendWithoutVote() { o.SendBallot(func(signing.Digest) *pb.BlockVote { return nil }) }

// expectsBlock reports whether a block vote will soon carry a ballot. Ballots between votes would add signatures
// and fsyncs to a slow round, and reach no earlier block.
func (o *Outbox) expectsBlock() bool {
	return o.config.Consensus.HasUnfinalizedContent() && o.sentAt != 0 && o.config.GetElapsed()-o.sentAt < o.config.GetLeaderTimeout()/2
}

func (o *Outbox) hasQueuedContent() bool {
	return o.isUrgent || o.config.Content.HasUnsent(o.quotas.allowsAttempts(o.config.Self))
}

func (o *Outbox) canSend() bool {
	unexecutedBytes := 0
	for _, sent := range o.inFlight {
		if !sent.IsExecuted {
			unexecutedBytes += len(sent.body)
		}
	}
	return o.overdue == nil && unexecutedBytes < maxUnexecutedBallots*getMaxBallotBytes(o.executedRound) && o.config.hasLeader()
}

// SendBallot sends the queued content, or a heartbeat if one is due. It calls signVote once, with the ballot's digest
// or else the zero digest. If that returns a block vote which covers the digest, the ballot shares its signature.
func (o *Outbox) SendBallot(signVote func(ballotDigest signing.Digest) *pb.BlockVote) {
	var body []byte
	if o.canSend() {
		body = o.buildBody(getMaxBallotBytes(o.executedRound))
	}
	if body == nil {
		signVote(signing.Digest{})
		return
	}
	signed := o.signBody(body, signVote(ballot.BuildMessage(o.config.Log.Committee.Scope, body)))
	if o.config.isLeader() {
		o.pool.add(o.config.Self, signed, o.config.GetElapsed())
	} else {
		o.config.sendToLeader(&pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: signed}})
	}
	if o.hasQueuedContent() {
		o.RequestBallot()
	}
}

// signBody uses the signature of vote, unless that is nil.
func (o *Outbox) signBody(body []byte, vote *pb.BlockVote) *pb.SignedBallot {
	if vote == nil {
		return ballot.SignBody(o.config.Log.Committee.Scope, o.config.Signer, body)
	}
	return &pb.SignedBallot{Body: body, Signature: vote.GetSignature(), VotedBlockId: vote.GetBlockId()}
}

// buildBody adds a ballot to those in flight. It returns nil if there is no content and no heartbeat is due.
// One is due with each vote on an idle block.
func (o *Outbox) buildBody(maxBytes int) []byte {
	sequence := max(o.sequence, o.config.Speculative.GetSequence(o.config.Self)) + 1
	body, statements := o.config.Content.TakeContent(sequence, maxBytes, o.quotas.allowsAttempts(o.config.Self))
	body.Urgent, o.isUrgent = o.isUrgent, false
	isEmpty := len(statements) == 0 && !ballot.HasContent(body)
	if isEmpty && o.config.GetElapsed()-o.sentAt < o.config.GetLeaderTimeout()/2 {
		return nil
	}
	// A seal needs a number of blocks, and a full hot window admits no proposal that would cause them.
	body.Urgent = body.Urgent || body.RequestsSeal
	o.sequence, o.sentAt = sequence, o.config.GetElapsed()
	body.Validator, body.Sequence, body.TimestampMs = uint32(o.config.Self), sequence, o.config.Scheduler.GetWallClockMs()
	body.ClockBehind = o.config.Speculative.IsClockBehind(body.TimestampMs)
	body.MaxVersion = ballot.GetMaxVersion(o.config.Log.Committee)
	encoded := ballot.EncodeBody(body, statements)
	o.inFlight = append(o.inFlight, sentBallot{
		OwnBallot: leadermonitor.OwnBallot{SentAt: o.monitor.GetTimestamp(o.sentAt), QueueTime: o.queueTime, HasContent: !isEmpty},
		sequence:  sequence, body: encoded,
	})
	o.queueTime = 0
	return encoded
}

func (o *Outbox) handleFinalized(batch *ledger.Batch) {
	for _, included := range batch.Ballots {
		if included.IsValid && int(included.Ballot.GetValidator()) == o.config.Self {
			o.inFlight = slices.DeleteFunc(o.inFlight, func(sent sentBallot) bool { return sent.sequence == included.Ballot.GetSequence() })
		}
	}
	// The others stop timing at any sequence that reaches the overdue one, such as one from before a restart.
	if o.overdue != nil && o.config.Speculative.GetSequence(o.config.Self) >= o.sequence {
		o.settleBallots()
		o.queueTime = o.config.GetElapsed() - o.sentAt
		o.monitor.AllowPublication()
		o.RequestBallot()
	}
}

// settleBallots abandons all ballots in flight.
func (o *Outbox) settleBallots() { o.inFlight, o.overdue = nil, nil }

// requeueContent abandons all ballots in flight and queues again whatever the ledger lacks.
func (o *Outbox) requeueContent() {
	o.settleBallots()
	o.sentAt, o.isUrgent = 0, true
	o.config.Content.RequeueLost()
	o.RequestBallot()
}

func (o *Outbox) enterTerm() {
	o.executedRound, o.overdueCount = 0, 0
	o.requeueContent()
}

func (o *Outbox) requestDueBallot() {
	if o.hasQueuedContent() || o.config.GetElapsed()-o.sentAt >= o.config.GetOrderingTimeout() {
		o.RequestBallot()
	}
}

// publishOverdue broadcasts the overdue ballot, which first replaces the ballots in flight, and returns it.
func (o *Outbox) publishOverdue() *pb.SignedBallot {
	if o.overdue == nil {
		o.requeueContent()
		o.overdue = o.signBody(o.buildBody(min(getMaxBallotBytes(o.overdueCount), maxOverdueBytes)), nil)
		o.overdueCount++
	}
	o.config.Logger.Warn("leader did not order a ballot in time", "sequence", o.sequence, "leader", o.config.Consensus.GetLeader())
	o.config.Network.Broadcast(runloop.LaneOrdering, wrapOverdueBallot(o.overdue))
	return o.overdue
}

// handleExecuted finds the ballots of this run in an executed batch.
// It compares bodies, because a ballot from before a restart can have any sequence.
func (o *Outbox) handleExecuted(batch *ledger.Batch) {
	for _, included := range batch.Ballots {
		for index, sent := range o.inFlight {
			if included.IsValid && bytes.Equal(sent.body, included.Signed.GetBody()) {
				o.inFlight[index].IsExecuted, o.executedSequence = true, max(o.executedSequence, sent.sequence)
			}
		}
	}
}

// RequestHeartbeat has a ballot ordered now, even without content.
func (o *Outbox) RequestHeartbeat() {
	o.isUrgent = true
	o.RequestBallot()
}

// AllowsAttempts reports whether this validator's quota of block space leaves room for new proposals.
func (o *Outbox) AllowsAttempts() bool { return o.quotas.allowsAttempts(o.config.Self) }

// AllowsClaimsAndActions reports whether that quota leaves room for claims and governance actions.
func (o *Outbox) AllowsClaimsAndActions() bool { return o.quotas.allowsClaimsAndActions(o.config.Self) }

// GetAttemptQuota returns the usage of that quota, and what remains for attempts, which may be negative.
func (o *Outbox) GetAttemptQuota() (usedBytes, unusedBytes int) {
	usedBytes = o.quotas.accounts[o.config.Self].fresh.bytes
	return usedBytes, maxAttemptUsageBytes - usedBytes
}

// GetSequence returns the sequence of the latest ballot that this run has signed.
func (o *Outbox) GetSequence() uint64 { return o.sequence }

// GetExecutedSequence returns the sequence of the latest ballot of this run that the ledger has executed.
func (o *Outbox) GetExecutedSequence() uint64 { return o.executedSequence }
