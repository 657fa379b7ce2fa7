// Package mempool takes ballots from their authors into blocks, and detects a leader that fails to order them.
package mempool

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Consensus is what a Mempool needs of the ordering protocol.
type Consensus interface {
	GetLeader() int
	GetTerm() uint64
	// IsParticipating reports whether the replica may send ballots.
	IsParticipating() bool
	// HasUnfinalizedContent reports whether the leader will propose another block without an idle interval.
	HasUnfinalizedContent() bool
	SuspectLeader()
	// Tick lets consensus act on new ballots and suspicions.
	Tick()
}

// Content supplies the content of this validator's ballots.
type Content interface {
	HasUnsent(allowsAttempts bool) bool
	// TakeContent returns the ballot with this sequence, without its author, sequence and clock fields.
	TakeContent(sequence uint64, allowsAttempts bool) (*pb.Ballot, []ballot.Statement)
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
}

// Mempool holds the ballots that are not yet finalized. Its methods must be called on the loop.
type Mempool struct {
	config     Config
	pool       *ballotPool
	quotas     *quotas
	outbox     *Outbox
	censorship *censorshipDetector
	slowLeader *slowLeaderMonitor
}

// New returns an empty Mempool.
func New(config Config) *Mempool {
	validatorCount := config.Log.Committee.GetSize()
	pool, quotas := newBallotPool(validatorCount), &quotas{accounts: make([]account, validatorCount)}
	censorship := &censorshipDetector{
		config: config, pool: pool, quotas: quotas,
		timers: make([]ballotTimer, validatorCount), ignoredUntil: make([]time.Duration, validatorCount),
	}
	return &Mempool{
		config: config, pool: pool, quotas: quotas, censorship: censorship,
		outbox:     &Outbox{config: config, pool: pool, quotas: quotas, censorship: censorship},
		slowLeader: newSlowLeaderMonitor(config.GetLeaderTimeout(), config.Log.ByzantineCount),
	}
}

// GetOutbox returns the sender of this validator's ballots.
func (m *Mempool) GetOutbox() *Outbox { return m.outbox }

// HandleBallot queues a ballot that its author has sent.
func (m *Mempool) HandleBallot(peer int, signed *pb.SignedBallot) {
	m.pool.add(peer, signed, m.config.GetElapsed())
}

// HandleOverdueBallot processes a ballot that its author reports as overdue, or that a peer forwards.
func (m *Mempool) HandleOverdueBallot(peer int, signed *pb.SignedBallot) {
	m.censorship.handleOverdueBallot(peer, signed)
}

// HasContent reports whether a pooled ballot is more than a heartbeat.
func (m *Mempool) HasContent() bool { return m.pool.hasContent() }

// BuildPayload removes the ballots of the next block from the pool, and encodes them.
func (m *Mempool) BuildPayload() []byte {
	if m.config.Finalized.HasEpochEnded() {
		return ballot.EncodePayload(nil)
	}
	m.pool.dropIneligibleBallots(m.quotas, m.config.Speculative)
	return ballot.EncodePayload(m.pool.takeBallots(m.quotas))
}

// PrepareBlock must precede the execution of each block.
func (m *Mempool) PrepareBlock(header *pb.BlockHeader) {
	m.quotas.prepareBlock(m.config.Speculative, header)
}

// HandleFinalized charges the quotas for a finalized block, and stops tracking its ballots.
func (m *Mempool) HandleFinalized(block *pb.Block, executed *execution.ExecutedBlock) {
	if m.quotas.chargeBlock(m.config.Speculative, block, executed.Batch, executed.Result) {
		m.suspectProposer(block.GetHeader())
	}
	m.outbox.handleExecuted(executed.Batch)
	m.censorship.dropSatisfied()
}

// suspectProposer acts in a later turn of the loop, because the core is the caller.
func (m *Mempool) suspectProposer(header *pb.BlockHeader) {
	m.config.Scheduler.RunAfter(0, func() {
		if m.config.Consensus.GetTerm() == header.GetTerm() {
			m.config.Logger.Warn("leader proposed a block with forged, repeated or malformed ballots", "term", header.GetTerm(), "height", header.GetHeight())
			m.config.Consensus.SuspectLeader()
			m.config.Consensus.Tick()
		}
	})
}

// EnterTerm hands the unfinalized ballots to the leader of a new term.
func (m *Mempool) EnterTerm(term uint64) {
	m.pool.resetOverdue()
	m.quotas.enterTerm(term)
	m.censorship.enterTerm()
	m.slowLeader.enterTerm()
	m.outbox.restart()
}

// RecordSync takes the duration of a write of the safety state.
func (m *Mempool) RecordSync(duration time.Duration) { m.slowLeader.recordSync(duration) }

// DropExpired removes the pooled ballots that are older than the ordering timeout.
func (m *Mempool) DropExpired() {
	m.pool.dropOlderThan(m.config.GetElapsed() - m.config.GetOrderingTimeout())
}

// CheckTimeouts reacts to own and overdue ballots that the leader has not finalized in time.
func (m *Mempool) CheckTimeouts() {
	m.outbox.checkTimeouts()
	m.censorship.checkTimeouts()
}
