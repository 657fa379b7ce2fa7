// Package mempool takes ballots from their authors into blocks, and detects a leader that fails to order them.
package mempool

import (
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/protocol/leadermonitor"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Consensus is what a Mempool needs of the ordering protocol.
type Consensus interface {
	GetLeader() int
	GetConsensusStatus() consensus.Status
	// IsParticipating reports whether the replica may send ballots.
	IsParticipating() bool
	// HasUnfinalizedContent reports whether the leader will propose another block without an idle interval.
	HasUnfinalizedContent() bool
	SuspectLeader()
	MeasureQuorumDelay()
	// Tick lets consensus act on new ballots and suspicions.
	Tick()
}

// Content supplies the content of this validator's ballots.
type Content interface {
	HasUnsent(allowsAttempts bool) bool
	HasUnsentAttempts() bool
	// TakeContent returns the ballot with this sequence, without its author, sequence and clock fields.
	// Only a governance action, claims or a segment can make it exceed maxBytes.
	TakeContent(sequence uint64, maxBytes int, allowsAttempts bool) (*pb.Ballot, []ballot.Statement)
	// RequeueLost queues again the content of settled ballots that the ledger lacks.
	RequeueLost()
}

// Config holds the dependencies of a Mempool.
type Config struct {
	*environment.Environment
	Speculative *execution.SpeculativeLedger
	Finalized   *execution.FinalizedLedger
	Syncer      *environment.Syncer
	Consensus   Consensus
	Content     Content
	// HasSingleCore trades latency for CPU time: the leader sends each block in one message, and no round has a second ballot.
	HasSingleCore bool
}

func (c *Config) isLeader() bool { return c.Consensus.GetLeader() == c.Self }

func (c *Config) sendToLeader(message *pb.PeerMessage) {
	c.Network.Send(c.Consensus.GetLeader(), runloop.LaneOrdering, message)
}

// hasLeader reports whether the replica follows a chain that can order its ballots.
func (c *Config) hasLeader() bool {
	return c.Consensus.IsParticipating() && !c.Consensus.GetConsensusStatus().IsTermAbandoned && !c.Finalized.IsCutOff()
}

// Mempool holds the ballots that are not yet finalized. Its methods must be called on the loop.
type Mempool struct {
	config       Config
	pool         *ballotPool
	quotas       *quotas
	payload      *payloadBuilder
	secondBallot secondBallotTimer
	outbox       *Outbox
	overdue      *overdueBallots
	monitor      *leadermonitor.Monitor
	// executionStartedAt is the time of the last PrepareBlock, and tickAt the earliest time for the monitor's next tick.
	executionStartedAt, tickAt time.Duration
	pingCount                  int
	// hasCommitInTerm reports that a block of the current term has committed a proposal.
	hasCommitInTerm bool
	awaitedStages   []awaitedStage
	evidenceLag     evidenceLag
}

// New returns an empty Mempool.
func New(config Config) *Mempool {
	validatorCount, leaderTimeout := config.Log.Committee.GetSize(), config.GetLeaderTimeout()
	m := &Mempool{
		config: config, pool: newBallotPool(validatorCount), quotas: &quotas{accounts: make([]account, validatorCount)},
		monitor: leadermonitor.New(validatorCount, config.Log.ByzantineCount, leaderTimeout, consensus.GetIdleInterval(leaderTimeout)),
	}
	m.overdue = &overdueBallots{
		config: config, pool: m.pool, quotas: m.quotas, monitor: m.monitor, fetcher: newBallotFetcher(leaderTimeout / 14),
		held: make([]heldBallot, validatorCount), ignoredUntil: make([]time.Duration, validatorCount),
	}
	m.payload = &payloadBuilder{config: config, pool: m.pool, quotas: m.quotas}
	m.outbox = &Outbox{config: config, pool: m.pool, quotas: m.quotas, monitor: m.monitor}
	return m
}

// GetOutbox returns the sender of this validator's ballots.
func (m *Mempool) GetOutbox() *Outbox { return m.outbox }

// HandleBallot queues a ballot that its author has sent.
func (m *Mempool) HandleBallot(peer int, signed *pb.SignedBallot) {
	if ballot.CheckFields(m.config.Log.Committee.GetVersion(), signed) == nil {
		m.pool.add(peer, signed, m.config.GetElapsed())
		m.payload.broadcastPart()
	}
}

// HandleOverdueBallot processes a ballot that its author reports as overdue, or that this leader has requested.
func (m *Mempool) HandleOverdueBallot(peer int, signed *pb.SignedBallot) {
	m.overdue.handleBallot(peer, signed)
}

// HandleBallotOffer requests the overdue ballots that this leader lacks.
func (m *Mempool) HandleBallotOffer(peer int, offer *pb.BallotOffer) {
	m.overdue.handleOffer(peer, offer)
}

// HandleBallotRequest sends an offered ballot to the leader.
func (m *Mempool) HandleBallotRequest(peer int, reference *pb.BallotReference) {
	m.overdue.handleRequest(peer, reference)
}

// HandlePingAnswer records the round trip to peer.
func (m *Mempool) HandlePingAnswer(peer int, ping *pb.Ping) {
	roundTrip := m.config.GetElapsed() - min(time.Duration(max(ping.GetSentAtNs(), 0)), m.config.GetElapsed())
	if m.monitor.RecordRoundTrip(peer, roundTrip); peer == m.config.Consensus.GetLeader() {
		m.secondBallot.leaderRoundTrip = roundTrip
	}
}

func (m *Mempool) sendPing(peer int) {
	if peer != m.config.Self {
		m.config.Network.Send(peer, runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_Ping{Ping: &pb.Ping{SentAtNs: int64(m.config.GetElapsed())}}})
	}
}

// HasContent reports whether a pooled ballot is more than a heartbeat.
func (m *Mempool) HasContent() bool { return m.pool.hasContent() }

// BuildPayload removes the ballots of the block in round from the pool, and encodes them.
func (m *Mempool) BuildPayload(round uint64) []byte { return m.payload.completePayload(round) }

// PrepareBlock must precede the execution of each block.
func (m *Mempool) PrepareBlock(header *pb.BlockHeader) {
	m.quotas.prepareBlock(m.config.Speculative, header)
	m.executionStartedAt = m.config.GetElapsed()
}

// HandleExecuted stops the timers of the ballots in a block that is certified, but may not be final.
func (m *Mempool) HandleExecuted(header *pb.BlockHeader, batch *ledger.Batch) {
	now := m.config.GetElapsed()
	m.monitor.RecordBlock(now-m.executionStartedAt, isBlockFull(header.GetRound(), batch))
	m.outbox.handleExecuted(batch)
	if header.GetTerm() == m.config.Consensus.GetConsensusStatus().Term {
		m.outbox.executedRound = header.GetRound()
	}
	m.overdue.dropSatisfied()
}

// HandleFinalized charges the quotas for a finalized block, and stops tracking its ballots.
func (m *Mempool) HandleFinalized(block *pb.Block, executed *execution.ExecutedBlock) {
	header := block.GetHeader()
	if m.quotas.chargeBlock(m.config.Speculative, block, executed.Batch, executed.Result) && m.config.Consensus.GetConsensusStatus().Term == header.GetTerm() {
		m.config.Logger.Warn("leader proposed a block with forged, repeated or malformed ballots", "term", header.GetTerm(), "height", header.GetHeight())
		m.config.Consensus.SuspectLeader()
	}
	if !m.hasCommitInTerm && m.config.Consensus.GetConsensusStatus().Term == header.GetTerm() {
		m.hasCommitInTerm = slices.ContainsFunc(executed.Result.Entries, func(entry ledger.Entry) bool {
			return entry.Entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_COMMITTED
		})
	}
	if m.config.isLeader() {
		m.awaitedStages = listAwaitedStages(m.config.Finalized.GetGovernance().Log, executed.Batch.Attempts)
		m.evidenceLag.recordBlock(m.config.Speculative, executed.Result.Admitted)
	}
	m.outbox.handleFinalized(executed.Batch)
}

// EnterTerm hands the unfinalized ballots to the leader of a new term.
func (m *Mempool) EnterTerm(term uint64) {
	m.hasCommitInTerm = false
	m.pool.resetOverdue()
	if !m.config.isLeader() {
		m.pool.dropOverdue()
	}
	m.payload.enterTerm()
	m.secondBallot, m.evidenceLag = secondBallotTimer{}, evidenceLag{}
	m.quotas.enterTerm(term)
	m.monitor.EnterTerm(m.config.GetElapsed())
	m.outbox.enterTerm()
	m.overdue.enterTerm()
}

// RecordSync takes the duration of a write of the safety state.
func (m *Mempool) RecordSync(duration time.Duration) { m.monitor.RecordSync(duration) }

// RunMaintenance removes the pooled ballots that are older than the ordering timeout, and sends what no block vote has carried.
func (m *Mempool) RunMaintenance() {
	m.pool.dropOlderThan(m.config.GetElapsed() - m.config.GetOrderingTimeout())
	m.outbox.requestDueBallot()
}

// Tick applies the leader monitor's decisions. The tick of consensus must follow.
func (m *Mempool) Tick(now time.Duration) {
	if now < m.tickAt {
		return
	}
	m.tickAt = now + m.monitor.GetTickInterval()
	if !m.config.hasLeader() {
		m.outbox.settleBallots()
		m.monitor.RestartTimers(now)
		return
	}
	m.overdue.dropSatisfied()
	m.overdue.requestBallots()
	allowance := m.getBackoff() + 2*m.config.GetBlockInterval()
	actions := m.monitor.Tick(now, m.outbox.listInFlight, allowance, m.config.Consensus.GetConsensusStatus().QuorumDelay, !m.config.Consensus.HasUnfinalizedContent())
	m.overdue.offerBallots(actions.Offers)
	if actions.ShouldPublish {
		m.overdue.handleBallot(m.config.Self, m.outbox.publishOverdue())
	}
	if actions.ShouldPing {
		m.config.Consensus.MeasureQuorumDelay()
		m.pingCount++
		m.sendPing((m.config.Self + m.pingCount) % m.config.Log.Committee.GetSize())
	}
	if actions.ShouldComplain {
		m.config.Consensus.SuspectLeader()
	}
}

// getBackoff grants the whole backoff only to a leader under which commits have resumed.
func (m *Mempool) getBackoff() time.Duration {
	status := m.config.Consensus.GetConsensusStatus()
	if m.hasCommitInTerm {
		return status.Backoff
	}
	return status.StartBackoff
}

// GetNextTick returns the latest time for the next call of Tick.
func (m *Mempool) GetNextTick() time.Duration {
	isTiming := m.outbox.hasContentInFlight() || !m.monitor.GetWatched().IsEmpty() || m.overdue.fetcher.hasOffers()
	if isTiming && m.config.hasLeader() {
		return m.tickAt
	}
	return math.MaxInt64
}
