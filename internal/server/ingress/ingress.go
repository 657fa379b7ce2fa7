package ingress

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Waiter receives the progress of a submission, on the loop.
type Waiter struct {
	// OnStored, if not nil, runs once a quorum holds the evidence. A decision is then certain to follow unless the ledger's MayDropProposal is true.
	OnStored func()
	// OnDone runs once, with an error or with an index that GetView covers.
	OnDone func(index uint64, err error)
}

// Ingress orders the attempts of this validator's clients and reports their decisions.
type Ingress struct {
	config Config
	// admissions holds the undecided submissions by idempotency key digest.
	admissions map[signing.Digest]*admission
	// unstored lists, oldest first, the admissions whose evidence is not yet available.
	unstored      []*admission
	unstoredBytes uint64
	unsent        []*admission
	// awaitingCheckpoint lists the decided admissions that wait for a signed checkpoint.
	awaitingCheckpoint []*admission
	// uncharged holds this validator's admitted attempts that are not available yet, by attempt ID.
	uncharged map[signing.Digest]*pb.Attempt
	// retrySearchCount is the number of searches that wait for the archive.
	retrySearchCount      int
	retrySearchesByClient map[string]int
	// searchProgress holds, by proposal ID, an index below which the log has no decision of that proposal.
	searchProgress *simplelru.LRU[signing.Digest, uint64]
	reversal       atomic.Pointer[timeReversal]
	oldEntries     atomic.Pointer[ledger.OldEntries]

	monitor       *loadMonitor
	pinnedSizes   *load.PinnedSizes
	capacityError atomic.Pointer[error]
	overflowError error
}

// admission is the ingress's state for one submitted proposal.
//
// Invariants:
//
//  1. Ingress.admissions has at most one admission per idempotency key, and no closed one. Further submissions of the proposal join waiters.
//  2. Permit is released once isClosed is set.
//  3. Each waiter gets OnDone at most once, and an index only if a certified checkpoint covers it.
//  4. Ingress.unsent and Ingress.unstored may still list an admission that has advanced, so their readers check its flags.
//
// States:
//
//	State     Condition                        Next state
//	queued    sentSequence == 0                sent, by TakeUnsent
//	sent      sentSequence != 0                ordered, when a finalized block admits the attempt; queued, by RequeueLost
//	ordered   isOrdered                        stored, when the proposal is available
//	stored    isStored                         decided, when a finalized block has its entry
//	decided   isClosed, in awaitingCheckpoint  answered, by ReleaseCovered
//	answered  isClosed, OnDone was called      none
//
// An admission skips states if another attempt has made its proposal available or decided it. Before decided, failAdmission can answer it with an error.
type admission struct {
	*Submission
	waiters   []*Waiter
	startedAt time.Duration
	// timeline is zero unless the admission has pushed its evidence.
	timeline trace.Timeline
	// sentSequence is the ballot that carries the attempt; 0 while it is queued.
	sentSequence uint64
	isOrdered    bool
	isStored     bool
	isClosed     bool
	index        uint64
}

// New returns an Ingress without admissions.
func New(config Config) *Ingress {
	searchProgress, _ := simplelru.NewLRU[signing.Digest, uint64](maxResumableSearches, nil) // It fails only for a size below 1.
	return &Ingress{
		config: config, admissions: map[signing.Digest]*admission{}, uncharged: map[signing.Digest]*pb.Attempt{},
		retrySearchesByClient: map[string]int{}, searchProgress: searchProgress, monitor: newLoadMonitor(config),
		pinnedSizes: load.NewPinnedSizes(config.Self, len(config.Log.Validators)),
	}
}

func (in *Ingress) submit(submission *Submission, waiter Waiter) (cancel func()) {
	if submission.refusal != nil && submission.decidedIndex == nil {
		return in.confirmRefusal(submission, waiter)
	}
	admitted := in.admissions[submission.keyID]
	if admitted != nil {
		submission.Permit.Release()
	}
	switch {
	case admitted == nil:
		admitted = &admission{Submission: submission, waiters: []*Waiter{&waiter}, startedAt: in.config.GetElapsed()}
		in.admit(admitted)
	case admitted.ProposalID != submission.ProposalID:
		waiter.OnDone(0, fmt.Errorf("%w, which is pending", ErrKeyConflict))
	default:
		admitted.waiters = append(admitted.waiters, &waiter)
		if admitted.isStored && waiter.OnStored != nil {
			waiter.OnStored()
		}
	}
	return func() {
		admitted.waiters = slices.DeleteFunc(slices.Clone(admitted.waiters), func(other *Waiter) bool { return other == &waiter })
	}
}

func (in *Ingress) admit(admitted *admission) {
	if admitted.decidedIndex != nil {
		in.recordDecision(admitted, *admitted.decidedIndex)
		return
	}
	if in.config.Finalized.IsAwaitingFinality(admitted.ProposalID) {
		admitted.Permit.Release()
		in.admissions[admitted.keyID], admitted.encoded = admitted, nil
		return
	}
	if in.config.Finalized.IsAvailable(admitted.ProposalID) && in.config.Speculative.IsKnownAuthentic(admitted.ProposalID, admitted.attempt) {
		// Another ingress has disseminated the evidence, so a retry costs nothing.
		// A forged attempt would end without an entry, so it is replaced by ordering this one.
		admitted.Permit.Release()
		in.admissions[admitted.keyID], admitted.encoded = admitted, nil
		in.markStored(admitted)
		return
	}
	if err := in.reserveCapacity(admitted); err != nil {
		in.failAdmission(admitted, err)
		return
	}
	if err := in.config.Speculative.CheckMatchedAdmission(admitted.attempt, admitted.ProposalID, admitted.domain); err != nil {
		in.handleLedgerError(admitted, err)
		return
	}
	in.admissions[admitted.keyID] = admitted
	in.unstored = append(in.unstored, admitted)
	in.unstoredBytes += admitted.attempt.GetEncoding().GetPackedSize()
	admitted.timeline.StartedAt, admitted.timeline.AdmittedAt = admitted.Permit.GetStartTime(), admitted.startedAt
	admitted.timeline.QueuedAt = admitted.timeline.StartedAt - admitted.Permit.GetWaitTime()
	in.config.Trace.RecordStep(trace.PermitWait, admitted.Permit.GetWaitTime())
	in.config.RecordStepSince(trace.PermitPreparation, admitted.Permit.GetStartTime())
	in.unsent = append(in.unsent, admitted)
	in.pushEvidence(admitted)
	admitted.encoded = nil
	in.config.Outbox.RequestBallot()
}

// pushEvidence completes the attempt with its panel, and sends the bundle to the validators that will probably judge it.
func (in *Ingress) pushEvidence(admitted *admission) {
	recipients := in.config.Panels.AssignPanel(admitted.attempt, admitted.keyID)
	admitted.attemptID = signing.HashAttempt(admitted.attempt)
	in.config.Evidence.Push(admitted.attempt, admitted.encoded, recipients)
}

func (in *Ingress) handleLedgerError(admitted *admission, err error) {
	switch {
	case errors.Is(err, ledger.ErrDuplicateKey):
		in.closeAdmission(admitted)
		var index *uint64
		in.config.Scheduler.RunJob(runloop.PoolDisk, func() { index, err = in.config.Keys.findDecision(admitted.attempt.GetSignedProposal().GetProposal()) }, func() {
			switch {
			case err != nil:
				in.failAdmission(admitted, err)
			case index == nil:
				in.failAdmission(admitted, fmt.Errorf("%w: the entry with the idempotency key is not readable", ErrUnavailable))
			default:
				in.recordDecision(admitted, *index)
			}
		})
	case errors.Is(err, ledger.ErrKeyConflict):
		in.failAdmission(admitted, fmt.Errorf("%w, which is pending", ErrKeyConflict))
	case errors.Is(err, ledger.ErrExpired), errors.Is(err, ledger.ErrExpiryTooLate):
		in.failAdmission(admitted, fmt.Errorf("%w: %w", ErrExpired, err))
	case errors.Is(err, ErrThrottled):
		in.failAdmission(admitted, err)
	case errors.Is(err, ledger.ErrTooManyPending), errors.Is(err, ledger.ErrTooManyVariants), errors.Is(err, ledger.ErrStaleConfiguration):
		in.failAdmission(admitted, fmt.Errorf("%w: %w", ErrOverloaded, err))
	default:
		in.failAdmission(admitted, fmt.Errorf("%w: %w", ErrUnavailable, err))
	}
}

// HasUnsent reports whether an attempt waits for a ballot.
func (in *Ingress) HasUnsent() bool { return len(in.unsent) > 0 }

// TakeUnsent returns queued attempts within maxBytes, and their size, for the ballot with this sequence.
func (in *Ingress) TakeUnsent(sequence uint64, maxBytes int) (attempts []*pb.Attempt, size int) {
	const framingBytes = 4
	for ; len(in.unsent) > 0; in.unsent = in.unsent[1:] {
		admitted := in.unsent[0]
		if admitted.isClosed || admitted.isOrdered || admitted.isStored {
			continue
		}
		attemptBytes := proto.Size(admitted.attempt) + framingBytes
		if size+attemptBytes > maxBytes {
			break
		}
		attempts, size, admitted.sentSequence = append(attempts, admitted.attempt), size+attemptBytes, sequence
		in.config.RecordStepSince(trace.AdmissionToBallot, admitted.startedAt)
	}
	in.config.Evidence.HandleBallot()
	return attempts, size
}

// RequeueLost queues the attempts whose ballots were given up.
func (in *Ingress) RequeueLost() {
	for _, admitted := range in.unstored {
		if !admitted.isOrdered && admitted.sentSequence != 0 && in.config.Outbox.IsSettled(admitted.sentSequence) {
			admitted.sentSequence = 0
			in.unsent = append(in.unsent, admitted)
		}
	}
}

// HandleFinalized advances the admissions that a finalized block concerns.
func (in *Ingress) HandleFinalized(batch *ledger.Batch, result *ledger.Result) {
	in.monitor.handleFinalized(batch, result)
	for _, entry := range result.Entries {
		switch admitted := in.admissions[entry.KeyID]; {
		case admitted == nil:
		case admitted.ProposalID == entry.ProposalID:
			in.recordStorage(admitted)
			admitted.Permit.RecordDecision()
			in.recordDecision(admitted, entry.Entry.GetIndex())
		default:
			in.failAdmission(admitted, newKeyConflict(entry.Entry.GetIndex()))
		}
	}
	ignored := map[signing.Digest]error{}
	for _, attempt := range result.Ignored {
		if attempt.Ingress == in.config.Self {
			ignored[attempt.AttemptID] = attempt.Err
		}
	}
	for _, admitted := range in.unstored {
		isInLedger := in.config.Speculative.FindAttempt(admitted.attemptID) != nil
		switch {
		case admitted.isClosed:
		case in.config.Speculative.IsAvailable(admitted.ProposalID) && in.config.Speculative.IsKnownAuthentic(admitted.ProposalID, admitted.attempt):
			in.recordStorage(admitted)
			in.markStored(admitted)
		case isInLedger:
			admitted.isOrdered = true
		case admitted.isOrdered:
			in.failAdmission(admitted, fmt.Errorf("%w: a quorum did not store the evidence in time", ErrUnavailable))
		case ignored[admitted.attemptID] != nil:
			in.handleLedgerError(admitted, ignored[admitted.attemptID])
		case admitted.sentSequence == 0:
			if err := in.config.BlockSpace.CheckClient(getClient(admitted.attempt)); err != nil {
				in.failAdmission(admitted, err)
			}
		}
	}
	in.UpdateCapacity()
}

// Reconcile abandons attempts that could not be ordered while peers still hold their evidence.
func (in *Ingress) Reconcile() {
	timeout := time.Duration(in.config.Log.Parameters.GetEvidenceTimeoutMs()) * time.Millisecond / 2
	for _, admitted := range in.unstored {
		switch age := in.config.GetElapsed() - admitted.startedAt; {
		case admitted.isClosed:
		case !admitted.isOrdered && age > timeout:
			in.failAdmission(admitted, fmt.Errorf("%w: the proposal was not ordered within %v", ErrUnavailable, timeout))
		case admitted.isKeyUnchecked && !admitted.isStored && age > in.config.GetLeaderTimeout():
			// The checkers may have found the key, and then another validator has the answer.
			in.failAdmission(admitted, errRestoringEntries)
		}
	}
	in.updateOverflow()
	in.UpdateCapacity()
	in.monitor.updateLimits()
	in.RequeueLost()
}

// HasProposal reports whether the proposal is admitted here, and awaits storage or a signed checkpoint.
func (in *Ingress) HasProposal(proposalID signing.Digest) bool {
	matches := func(admitted *admission) bool { return admitted.ProposalID == proposalID }
	return slices.ContainsFunc(in.unstored, matches) || slices.ContainsFunc(in.awaitingCheckpoint, matches)
}

// recordStorage measures the delay of an attempt that this validator has pushed.
func (in *Ingress) recordStorage(admitted *admission) {
	if !admitted.isStored && admitted.attemptID != (signing.Digest{}) {
		in.config.RecordStepSince(trace.AdmissionToStorage, admitted.startedAt)
		admitted.Permit.RecordStorage()
		admitted.timeline.StoredAt = in.config.GetElapsed()
	}
}

func (in *Ingress) markStored(admitted *admission) {
	admitted.isStored = true
	for _, waiter := range admitted.waiters {
		if waiter.OnStored != nil {
			waiter.OnStored()
		}
	}
}

func (in *Ingress) closeAdmission(admitted *admission) {
	if in.admissions[admitted.keyID] == admitted {
		delete(in.admissions, admitted.keyID)
	}
	admitted.isClosed = true
	admitted.Permit.Release()
}

func (in *Ingress) failAdmission(admitted *admission, err error) {
	in.closeAdmission(admitted)
	for _, waiter := range admitted.waiters {
		waiter.OnDone(0, err)
	}
}

func (in *Ingress) recordDecision(admitted *admission, index uint64) {
	in.closeAdmission(admitted)
	admitted.index = index
	in.awaitingCheckpoint = append(in.awaitingCheckpoint, admitted)
	if logSize := in.config.Finalized.GetView().GetLogSize(); index < logSize {
		in.ReleaseCovered(logSize)
	}
}

// ReleaseCovered answers the waiters of all decisions below logSize.
func (in *Ingress) ReleaseCovered(logSize uint64) {
	in.awaitingCheckpoint = slices.DeleteFunc(in.awaitingCheckpoint, func(admitted *admission) bool {
		if admitted.index >= logSize {
			return false
		}
		in.config.RecordStepSince(trace.AdmissionToReceipt, admitted.startedAt)
		if timeline := admitted.timeline; timeline.AdmittedAt != 0 {
			timeline.Index, timeline.CertifiedAt = admitted.index, in.config.GetElapsed()
			in.config.Timelines.RecordDecision(timeline)
		}
		for _, waiter := range admitted.waiters {
			waiter.OnDone(admitted.index, nil)
		}
		return true
	})
}

// FailAll ends every undecided admission, in a deterministic order.
func (in *Ingress) FailAll(err error) {
	in.monitor.adoptLedger()
	clear(in.uncharged)
	for _, keyID := range slices.SortedFunc(maps.Keys(in.admissions), signing.CompareDigests) {
		in.failAdmission(in.admissions[keyID], err)
	}
}
