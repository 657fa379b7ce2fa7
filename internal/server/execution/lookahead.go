package execution

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// firstLookaheadRound keeps the work of copying the ledger out of a change of the leader.
	firstLookaheadRound = 16
	// lookaheadLifetime is the age from which a copy is replaced at the next snapshot. A new copy shares the snapshot's
	// parts with the ledger, so the two hold only about this much history twice.
	lookaheadLifetime = time.Minute
	// A copy that is this far behind the proposals is stopped.
	maxLookaheadBlocks, maxLookaheadBytes = 256, 32 << 20
)

// lookahead executes the leader's proposals in jobs while their votes arrive, on a copy of the ledger.
//
// Only checkpoints leave it, and consensus signs none of them. An uncertified block therefore has no effect that could
// need an undo: a leader that loses its term drops the copy. See journal/decisions/execution-on-arrival.md.
//
// States:
//
//	State    Condition                Next state
//	running  a job owns the ledger    waiting; stopped
//	waiting  state != nil             running, once queue has a block; stopped
//	stopped  isStopped                none. The first snapshot after lookaheadLifetime replaces it
type lookahead struct {
	state     *ledger.Ledger
	startedAt time.Duration
	// queue holds the blocks that follow state, or the result of the running job.
	queue       []*storedBlock
	queuedBytes int
	isStopped   bool
	deliver     func(signing.Digest, *pb.Checkpoint)
}

// StartLookahead copies a leader's ledger, unless there is a copy. That executes each stored proposal, and passes the
// checkpoint of the latest to deliver. snapshot is the latest one of a finalized block, or nil.
func (e *Executor) StartLookahead(snapshot *ledger.Snapshot, deliver func(signing.Digest, *pb.Checkpoint)) {
	if e.lookahead != nil || len(e.proposed) == 0 || e.proposed[len(e.proposed)-1].header.GetRound() < firstLookaheadRound {
		return
	}
	e.lookahead = &lookahead{startedAt: e.environment.GetElapsed(), queue: slices.Clone(e.proposed), deliver: deliver}
	height, verified := e.finalized.GetHeight(), e.verified
	var copied *ledger.Ledger
	var err error
	copyLedger := func() { copied, err = e.rebuildLedger(snapshot, height, verified) }
	e.runLookaheadJob(runloop.PoolDisk, copyLedger, func() *ledger.Ledger {
		if err != nil {
			e.environment.Logger.Warn("the leader cannot copy its ledger, which lengthens the rounds", "error", err)
		}
		return copied
	})
}

// DropLookahead frees the copy of the ledger. A running job delivers nothing.
func (e *Executor) DropLookahead() { e.lookahead = nil }

func (e *Executor) expireLookahead() {
	if e.lookahead != nil && e.environment.GetElapsed()-e.lookahead.startedAt >= lookaheadLifetime {
		e.DropLookahead()
	}
}

// runLookaheadJob runs work, and continues with the ledger that finish returns. If that is nil, the lookahead stops.
func (e *Executor) runLookaheadJob(pool runloop.Pool, work func(), finish func() *ledger.Ledger) {
	running := e.lookahead
	e.environment.Scheduler.RunJob(pool, work, func() {
		if e.lookahead != running || running.isStopped {
			return
		}
		if running.state = finish(); running.state == nil {
			running.stopExecution()
		}
		e.executeQueued()
	})
}

func (e *Executor) executeQueued() {
	l := e.lookahead
	if l == nil || l.state == nil || len(l.queue) == 0 {
		return
	}
	state, blocks := l.state, l.queue
	l.state, l.queue, l.queuedBytes = nil, nil, 0
	var isComplete bool
	e.runLookaheadJob(runloop.PoolOrdering, func() { isComplete = executeChain(state, blocks) }, func() *ledger.Ledger {
		if !isComplete {
			return nil
		}
		e.environment.Scheduler.RunJob(runloop.PoolOrdering, state.FinishBlock, func() {}) // It precedes the next block.
		l.deliver(blocks[len(blocks)-1].id, state.GetCheckpoint())
		return state
	})
}

// executeChain reports false if a block does not extend state, or follows the last one of the epoch.
func executeChain(state *ledger.Ledger, blocks []*storedBlock) bool {
	for _, block := range blocks {
		parentID := signing.HashBlockHeader(state.GetHeader())
		if !bytes.Equal(block.header.GetParentId(), parentID[:]) || state.GetCheckpoint().GetEpochEnd() != nil {
			return false
		}
		// Execute needs the checks of the attempts and the claims only after the votes.
		batch, log := block.getBatch(), state.GetGovernance().Log
		var inspection sync.WaitGroup
		inspection.Go(func() { batch.VerifySignatures(log) })
		state.Execute(block.header, batch)
		inspection.Wait()
	}
	return true
}

// addBlock does nothing if l is nil.
func (l *lookahead) addBlock(block *storedBlock, payloadBytes int) {
	if l == nil || l.isStopped {
		return
	}
	l.queue, l.queuedBytes = append(l.queue, block), l.queuedBytes+payloadBytes
	if len(l.queue) > maxLookaheadBlocks || l.queuedBytes > maxLookaheadBytes {
		l.stopExecution()
	}
}

func (l *lookahead) stopExecution() { *l = lookahead{startedAt: l.startedAt, isStopped: true} }
