// Package ledger is the deterministic state machine that turns finalized blocks into log entries.
// It does no I/O and reads no clock. docs/internals/ledger.md specifies its rules.
//
// Except for Prepare and FinishBlock, a Ledger is not safe for concurrent use. Callers must not modify the messages and slices that it returns.
package ledger

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	legacy "github.com/pilgrim-cloud/declog/internal/legacy/ledger"
	"github.com/pilgrim-cloud/declog/internal/net/wire"
	"github.com/pilgrim-cloud/declog/internal/protocol/drift"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Ledger is the replicated state after the last executed block.
type Ledger struct {
	// writerMutex excludes Prepare and Execute from each other. Readers do not take it.
	writerMutex sync.Mutex
	ledgerState
}

// ledgerState is the part of a Ledger that a legacy block replaces, while Execute holds writerMutex.
//
// Invariants between blocks, if legacy is nil:
//
//  1. Every Result is a function of genesis and the executed blocks. Neither Prepare nor a restoration from a snapshot changes it.
//  2. checkpoint has the height of header, and the size and root of frontier.
//  3. pending holds, by proposal ID, exactly those of proposals that have an attempt. dormant holds the others.
//  4. attempts and attemptOrder hold exactly the attempts of pending. attemptsByIngress counts each once for each of its ingresses.
//  5. drawsByChange counts the elements of proposals that take votes, and has no zero value.
//  6. configurations holds current, and each earlier configuration that admitted an element of proposals.
//
// States:
//
//	State     Condition                    New proposals                            Next state
//	legacy    legacy != nil                are left to legacy                       any other, at the first block of a later version
//	open      drain and successor are nil  are admitted                             draining, at a change of the membership or the parameters
//	draining  drain != nil                 need checkResubmittable and !IsDraining  ended, once advanceDrain has closed all proposals
//	ended     successor != nil             none, because no block may follow        open, when the next epoch restores the last snapshot
type ledgerState struct {
	header     *pb.BlockHeader
	checkpoint *pb.Checkpoint
	frontier   *compact.Range
	// snapshotLogSize and snapshotSteadyMs are the values at the last snapshot, or at the change of version.
	snapshotLogSize  uint64
	snapshotSteadyMs int64
	// legacy is set while the last block has a legacy version; see legacy.go.
	legacy *legacy.Ledger

	// log is the configuration in force, and current its state. configurations ends with current.
	log            *genesis.Log
	current        *configuration
	configurations []*configuration
	suspensions    []*pb.SuspensionRecord
	// resolutions holds the key of each recent resolution, label and waiver.
	resolutions digestWindow
	// drain is the membership change that waits for the pending proposals, and successor its result.
	drain     *pb.SnapshotDrain
	successor *pb.ConfigurationVersion
	monitors  []*monitor
	throttle  throttle
	outage    outageState

	authorizations authorizations
	conflicts      conflictState
	executions     keyTable
	restrictions   []*pb.RestrictionRecord
	redactedItems  []*pb.RedactedItem
	// redactedBundles is replaced, never modified.
	redactedBundles []*pb.RedactedBundle

	clocks
	// domains holds the domains of all configurations.
	domains []*domain

	decidedKeys digestWindow
	cooldown    cooldown
	archive     archiveState
	positions   positionTable
	// rationaleBlocks holds the blocks that have a pending batch of rationales, in ascending order of height.
	rationaleBlocks []*rationaleBlock

	// proposals holds the pending and the dormant proposals by idempotency key.
	proposals     map[signing.Digest]*proposal
	pending       map[signing.Digest]*proposal
	drawsByChange map[signing.Digest]uint32
	// proposalOrder holds them by first position, and the removed ones that the draft still lacks.
	proposalOrder linkedList[proposal]
	// drawsByVariant counts them under each result of listPendingVariantKeys, after countVariants.
	drawsByVariant map[signing.Digest]int

	attempts          map[signing.Digest]*Attempt
	attemptsByIngress []uint32
	// attemptOrder holds every pending attempt by position, and evidenceTimers the unavailable ones by timeout.
	attemptOrder, evidenceTimers linkedList[Attempt]
	// unauthenticated holds, by position, each attempt that is not known to be authentic, and some that have become so or closed.
	unauthenticated []*Attempt
	// confirmationTimers holds the proposals whose decisions wait for confirmations, and dormant the dormant ones by expiry.
	confirmationTimers, wideningTimers, dormant timerHeap

	untracked untracked
	// draft is nil unless a snapshot is in progress. Prepare and FinishBlock write it too.
	draft *snapshotDraft

	// The remaining fields carry nothing from one block to the next.
	result  *Result
	changed []*proposal
	writer  wire.Writer

	// Prepare writes the following fields. preparedBatch is the batch whose statements it has transposed on the current
	// state, or nil.
	preparedBatch     *Batch
	newestAvailable   newestAvailable
	statements        blockStatements
	authenticity      authenticityCache
	spareProposals    spareValues[proposal]
	spareEntries      spareValues[decisionMessages]
	spareBundles      spareValues[bundleMessages]
	spareBatches      spareValues[PendingRationales]
	spareResult       *Result
	lastDecisionCount int
	spareBytes        []byte
}

// Result holds the effects of one block. An attempt can appear in Admitted and then in Closed;
// no attempt in Closed or Ignored is pending after the block. A forged attempt can be in Ignored some blocks after its admission.
type Result struct {
	Checkpoint *pb.Checkpoint
	Entries    []Entry
	// Admitted also repeats a pending attempt that was ordered again. Closed attempts were decided or dropped.
	Admitted, Available, Closed []signing.Digest
	Ignored                     []Ignored
	// NeedConfirmation lists available attempts whose decision waits for unconfirmed citations.
	NeedConfirmation []signing.Digest
	RejectedActions  []RejectedAction
	RejectedClaims   []InspectedClaim
	// Widened lists available attempts that further validators must now judge.
	Widened []signing.Digest
	Panels  PanelActivity
	// Rationales reports the batches of rationales.
	Rationales RationaleActivity
	// DroppedPanels holds, by idempotency key, the panel number of each proposal that the end of the epoch has dropped.
	DroppedPanels map[signing.Digest]uint32
	// Snapshot is set if the block made one.
	Snapshot *Snapshot
}

// UnknownIngress is the Ingress of an attempt whose ballot has an invalid signature.
const UnknownIngress = -1

// Ignored is an ordered attempt that was not admitted.
type Ignored struct {
	AttemptID signing.Digest
	Ingress   int
	Err       error
}

// New returns the ledger at genesis.
func New(log *genesis.Log) *Ledger {
	l := &Ledger{ledgerState: ledgerState{
		suspensions:       log.ListInitialSuspensions(),
		resolutions:       newDigestWindow(governance.ResolutionWindowMs),
		checkpoint:        &pb.Checkpoint{LogRoot: rfc6962.DefaultHasher.EmptyRoot()},
		frontier:          rangeFactory.NewEmptyRange(0),
		clocks:            clocks{validators: make([]validatorClock, len(log.Validators))},
		decidedKeys:       newDigestWindow(log.Parameters.GetMaxProposalLifetimeMs()),
		cooldown:          cooldown{exact: newDigestWindow(log.Parameters.GetCooldownMs())},
		positions:         newPositionTable(),
		statements:        newBlockStatements(),
		outage:            outageState{reports: make([]validatorset.Set, len(log.Validators)), blocking: drift.Scores{}},
		throttle:          restoreThrottle(nil),
		proposals:         map[signing.Digest]*proposal{},
		pending:           map[signing.Digest]*proposal{},
		drawsByVariant:    map[signing.Digest]int{},
		drawsByChange:     map[signing.Digest]uint32{},
		attempts:          map[signing.Digest]*Attempt{},
		attemptsByIngress: make([]uint32, len(log.Validators)),
	}}
	l.addConfiguration(log)
	l.updateMonitors()
	l.restoreAuthorizations(nil)
	return l
}

// Execute applies the block at the next height, whose payload decodes to batch.
// It verifies the batch's signatures unless the caller has done so.
func (l *Ledger) Execute(header *pb.BlockHeader, batch *Batch) *Result {
	if expected := l.checkpoint.GetHeight() + 1; header.GetHeight() != expected {
		panic(fmt.Sprintf("ledger received block %d, expected block %d", header.GetHeight(), expected))
	}
	batch.verifyBallots(l.log)
	l.writerMutex.Lock()
	defer l.writerMutex.Unlock()
	if l.header == nil && isLegacyVersion(header.GetVersion()) {
		l.legacy = legacy.New(l.log)
	}
	if l.legacy != nil {
		return l.executeLegacy(header, batch)
	}
	return l.executeBlock(header, batch)
}

// executeBlock requires writerMutex.
func (l *Ledger) executeBlock(header *pb.BlockHeader, batch *Batch) *Result {
	l.applyUntracked()
	l.advanceSnapshot()
	isSnapshotDue := l.isSnapshotDue()
	result := l.applyBlock(header, batch)
	result.Snapshot = l.finishSnapshot(batch, isSnapshotDue)
	l.updateCheckpoint(result.Snapshot)
	result.Checkpoint = l.checkpoint
	return result
}

// applyBlock changes all state except the checkpoint.
func (l *Ledger) applyBlock(header *pb.BlockHeader, batch *Batch) *Result {
	result := cmp.Or(l.spareResult, &Result{})
	l.header, l.result, l.spareResult = header, result, nil

	previousSteadyMs := l.steadyMs
	l.advanceTime(batch)
	l.markInheritedResolutions()
	l.markUpgradeSequence()
	l.applyActions(batch)
	l.updateOutages()
	if l.preparedBatch != batch || len(result.Entries) > 0 { // An action can change the vote tables.
		l.transposeStatements(batch)
	}
	l.admitRationales(batch, l.steadyMs-previousSteadyMs)
	l.applyStatements()
	l.settleRationales()
	l.recordAcknowledgers()
	l.admitAttempts(batch)
	l.fireTimers(l.steadyMs - previousSteadyMs)
	l.decideCanaries()
	l.anticipateExclusions(l.steadyMs - previousSteadyMs)
	l.evaluateChanged()
	l.lastDecisionCount = len(result.Entries)
	l.expireInterruptedDraws(previousSteadyMs)
	l.advanceDrain()
	l.closeRationales()
	l.applyClaims(batch)
	l.retainWindows()
	l.applyAcknowledgements(batch)
	l.grantSealRequests()
	l.positions.prune(l.steadyMs)
	l.pruneConfigurations()

	isPending := func(id signing.Digest) bool { return l.attempts[id] != nil }
	result.Closed = slices.DeleteFunc(result.Closed, isPending)
	result.Ignored = slices.DeleteFunc(result.Ignored, func(ignored Ignored) bool { return isPending(ignored.AttemptID) })
	l.result, l.preparedBatch, l.authenticity, l.conflicts.prepared = nil, nil, nil, nil
	return result
}

// updateCheckpoint replaces the checkpoint with that of l.header. snapshot is nil unless that block made one.
func (l *Ledger) updateCheckpoint(snapshot *Snapshot) {
	previous := l.checkpoint
	l.checkpoint = &pb.Checkpoint{
		Height: l.header.GetHeight(), LogSize: l.frontier.End(), LogRoot: previous.GetLogRoot(),
		SnapshotHeight: previous.GetSnapshotHeight(), SnapshotDigest: previous.GetSnapshotDigest(), EpochEnd: l.buildEpochEnd(),
		EndsSegment: l.archive.endsSegment,
	}
	if l.frontier.End() != previous.GetLogSize() {
		root, err := l.frontier.GetRootHash(nil)
		if err != nil {
			panic(fmt.Sprintf("Merkle frontier of %d leaves: %v", l.frontier.End(), err))
		}
		l.checkpoint.LogRoot = root
	}
	if snapshot != nil {
		l.checkpoint.SnapshotHeight, l.checkpoint.SnapshotDigest = snapshot.Height, slices.Clone(snapshot.Digest[:])
		l.snapshotLogSize, l.snapshotSteadyMs = snapshot.LogSize, l.steadyMs
	}
}

// FindAttempt returns the pending attempt with the given ID, or nil.
func (l *Ledger) FindAttempt(id signing.Digest) *Attempt { return l.attempts[id] }

// ListAttempts iterates over the pending attempts in ascending order of position.
func (l *Ledger) ListAttempts() iter.Seq[*Attempt] { return l.attemptOrder.listValues() }

// IsPending reports whether the proposal has a pending attempt.
func (l *Ledger) IsPending(proposalID signing.Digest) bool {
	return l.pending[proposalID] != nil || l.legacy != nil && l.legacy.IsPending(proposalID)
}

// IsAvailable reports whether the proposal is pending and has an available attempt.
func (l *Ledger) IsAvailable(proposalID signing.Digest) bool {
	p := l.pending[proposalID]
	return p != nil && p.available != nil
}

// CountPending returns the number of pending proposals.
func (l *Ledger) CountPending() int { return len(l.pending) }

// GetTimeMs returns ledger time, which is 0 until more than t validators have had a ballot ordered.
func (l *Ledger) GetTimeMs() int64 { return l.timeMs }

// GetSteadyClockMs returns the clock that follows ledger time except for its jumps and corrections.
func (l *Ledger) GetSteadyClockMs() int64 { return l.steadyMs }

// GetResponsive returns the validators that had a new ballot ordered within responsive_window_ms of ledger time.
func (l *Ledger) GetResponsive() validatorset.Set { return l.responsive }

// GetSequence returns the highest sequence among the validator's ordered ballots, or 0.
func (l *Ledger) GetSequence(validator int) uint64 { return l.validators[validator].sequence }

// GetCheckpoint returns the checkpoint of the last executed block.
func (l *Ledger) GetCheckpoint() *pb.Checkpoint { return l.checkpoint }

// GetHeader returns the header of the last executed block, or nil at genesis.
func (l *Ledger) GetHeader() *pb.BlockHeader { return l.header }

// GetFrontier returns the roots of the perfect subtrees that cover the log, from left to right.
func (l *Ledger) GetFrontier() [][]byte { return slices.Clone(l.frontier.Hashes()) }
