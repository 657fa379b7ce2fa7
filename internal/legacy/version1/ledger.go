// Package version1 executes the blocks of protocol version 1 exactly as release 0.1 did. It implements migration.Executor.
//
// The package is frozen: no change may alter an entry or a snapshot that it produces. It repeats logic of package ledger,
// so that the latter can change freely. docs/operations/upgrading.md describes the migration.
package version1

import (
	"container/list"
	"iter"

	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Version is the version of the blocks, ballots, entries and snapshots of this package.
const Version = 1

// snapshotIntervalEntries bounds the entries that a restart executes again, however large the blocks are.
const snapshotIntervalEntries = 1 << 15

// Ledger is the replicated state after the last executed block.
type Ledger struct {
	header   *pb.BlockHeader
	frontier *compact.Range

	// log is the configuration in force, and current its state. configurations ends with current.
	log            *genesis.Log
	current        *configuration
	configurations []*configuration
	suspensions    []*pb.SuspensionRecord
	// resolutions holds the key of each recent resolution and label.
	resolutions digestWindow
	// drain is the membership change that waits for the pending proposals, and successor its result.
	drain     *pb.SnapshotDrain
	successor *pb.ConfigurationVersion
	monitors  []*monitor
	throttle  throttle

	clocks
	// domains holds the domains of all configurations.
	domains []*domain

	decidedKeys digestWindow
	cooldown    cooldown
	archive     archiveState
	positions   positionTable

	// proposals holds the pending and the dormant proposals by idempotency key.
	proposals     map[signing.Digest]*proposal
	pending       map[signing.Digest]*proposal
	dormant       map[*proposal]struct{}
	drawsByChange map[signing.Digest]uint32

	attempts          map[signing.Digest]*pendingAttempt
	attemptsByIngress []uint32
	// attemptOrder holds every pending *pendingAttempt by position, and evidenceTimers the unavailable ones by timeout.
	attemptOrder, evidenceTimers list.List
	// unauthenticated holds, by position, each attempt that is not known to be authentic, and some that have become so or closed.
	unauthenticated []*pendingAttempt
	// blocked holds each *proposal whose decision waits for confirmations.
	blocked list.List
	// awaitingPanel holds each *proposal whose widening is scheduled.
	awaitingPanel list.List

	// The remaining fields carry nothing from one block to the next.
	entries    []Entry
	changed    []*proposal
	reader     ballot.Reader
	attemptIDs []signing.Digest
	targets    []*pendingAttempt
}

// New returns the ledger at genesis.
func New(log *genesis.Log) *Ledger {
	l := &Ledger{
		resolutions:       newDigestWindow(governance.ResolutionWindowMs),
		frontier:          rangeFactory.NewEmptyRange(0),
		clocks:            clocks{validators: make([]validatorClock, len(log.Validators))},
		decidedKeys:       newDigestWindow(log.Parameters.GetMaxProposalLifetimeMs()),
		cooldown:          cooldown{exact: newDigestWindow(log.Parameters.GetCooldownMs())},
		positions:         newPositionTable(),
		throttle:          restoreThrottle(nil),
		proposals:         map[signing.Digest]*proposal{},
		pending:           map[signing.Digest]*proposal{},
		dormant:           map[*proposal]struct{}{},
		drawsByChange:     map[signing.Digest]uint32{},
		attempts:          map[signing.Digest]*pendingAttempt{},
		attemptsByIngress: make([]uint32, len(log.Validators)),
	}
	l.addConfiguration(log)
	l.updateMonitors()
	return l
}

// Execute applies the block at the next height. snapshotParts is nil unless the block makes a snapshot.
func (l *Ledger) Execute(header *pb.BlockHeader, payload []byte) (entries []Entry, snapshotParts [][]byte) {
	batch, previousSize := decodeBatch(l.log.Committee, payload), l.frontier.End()
	if header.GetTerm() != l.header.GetTerm() {
		l.extendWindows()
	}
	l.header, l.entries = header, nil

	l.advanceTime(batch)
	l.applyActions(batch)
	for _, record := range batch.Ballots {
		l.applyStatements(record)
	}
	l.admitAttempts(batch)
	l.fireTimers()
	l.decideCanaries()
	l.evaluateChanged()
	l.advanceDrain()
	l.applyAcknowledgements(batch)
	l.positions.prune(l.steadyMs)
	l.pruneConfigurations()

	if header.GetHeight()%l.log.Parameters.GetSnapshotIntervalBlocks() == 0 || l.successor != nil ||
		l.frontier.End()/snapshotIntervalEntries != previousSize/snapshotIntervalEntries {
		snapshotParts = l.buildSnapshot()
	}
	return l.entries, snapshotParts
}

// Close is called once, with the first block of a later version. It escalates the available proposals in that block,
// and returns a state without proposals and the content of its buckets.
func (l *Ledger) Close(header *pb.BlockHeader) (entries []Entry, state *pb.SnapshotState, buckets [][]byte) {
	previous := l.header
	l.header, l.entries = header, nil
	l.closeProposals()
	l.pruneConfigurations()
	l.header = previous
	state, buckets = l.buildFullState()
	return l.entries, state, buckets
}

// IsPending reports whether the proposal has a pending attempt.
func (l *Ledger) IsPending(proposalID signing.Digest) bool { return l.pending[proposalID] != nil }

// iterateList iterates over a list whose values have type T. The loop body may remove the current element.
func iterateList[T any](values *list.List) iter.Seq[T] {
	return func(yield func(T) bool) {
		for element := values.Front(); element != nil; {
			next := element.Next()
			if !yield(element.Value.(T)) {
				return
			}
			element = next
		}
	}
}

// link is a value's membership in at most one list. The zero value is in none.
type link struct {
	list    *list.List
	element *list.Element
}

// moveTo removes value from its current list and appends it to target.
func (k *link) moveTo(target *list.List, value any) {
	k.remove()
	*k = link{list: target, element: target.PushBack(value)}
}

func (k *link) remove() {
	if k.list != nil {
		k.list.Remove(k.element)
		*k = link{}
	}
}
