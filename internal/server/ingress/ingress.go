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
	// uncovered lists the decided admissions that wait for a signed checkpoint.
	uncovered []*admission
	// uncharged holds this validator's admitted attempts that are not available yet, by attempt ID.
	uncharged map[signing.Digest]*pb.Attempt
	// retrySearchCount is the number of searches that wait for the archive.
	retrySearchCount      int
	retrySearchesByClient map[string]int
	// searchProgress holds, by proposal ID, an index below which the log has no decision of that proposal.
	searchProgress *simplelru.LRU[signing.Digest, uint64]
	reversal       atomic.Pointer[timeReversal]
	oldEntries     atomic.Pointer[ledger.OldEntries]

	resubmitter   resubmitter
	monitor       *loadMonitor
	capacityError atomic.Pointer[error]
}

type admission struct {
	*Submission
	waiters   []*Waiter
	startedAt time.Duration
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
	}
}

func (in *Ingress) submit(submission *Submission, waiter Waiter) (cancel func()) {
	entered, evidence := in.admissions[submission.keyID], submission.evidence
	submission.evidence = nil
	if entered != nil {
		submission.Ticket.Release()
	}
	switch {
	case entered == nil:
		entered = &admission{Submission: submission, waiters: []*Waiter{&waiter}, startedAt: in.config.GetElapsed()}
		in.admit(entered)
		in.retainRequest(entered, evidence)
	case entered.ProposalID != submission.ProposalID:
		waiter.OnDone(0, fmt.Errorf("%w, which is pending", ErrKeyConflict))
	default:
		entered.waiters = append(entered.waiters, &waiter)
		if entered.isStored && waiter.OnStored != nil {
			waiter.OnStored()
		}
	}
	return func() {
		entered.waiters = slices.DeleteFunc(slices.Clone(entered.waiters), func(other *Waiter) bool { return other == &waiter })
	}
}

func (in *Ingress) admit(entered *admission) {
	if entered.decidedIndex != nil {
		in.decide(entered, *entered.decidedIndex)
		return
	}
	if in.config.Finalized.IsAwaitingFinality(entered.ProposalID) {
		entered.Ticket.Release()
		in.admissions[entered.keyID], entered.encoded = entered, nil
		return
	}
	if in.config.Finalized.IsAvailable(entered.ProposalID) && in.config.Speculative.IsKnownAuthentic(entered.ProposalID, entered.attempt) {
		// Another ingress has disseminated the evidence, so a retry costs nothing.
		// A forged attempt would end without an entry, so it is replaced by ordering this one.
		in.admissions[entered.keyID], entered.encoded = entered, nil
		in.markStored(entered)
		return
	}
	if err := in.reserveCapacity(entered); err != nil {
		in.fail(entered, err)
		return
	}
	if err := in.config.Speculative.CheckAdmission(entered.attempt.GetSignedProposal(), entered.ProposalID); err != nil {
		in.handleLedgerError(entered, err)
		return
	}
	in.admissions[entered.keyID] = entered
	in.unstored = append(in.unstored, entered)
	in.unstoredBytes += entered.attempt.GetEncoding().GetPackedSize()
	in.monitor.probe.recordActivity()
	in.unsent = append(in.unsent, entered)
	in.pushEvidence(entered)
	entered.encoded = nil
	in.config.Outbox.RequestBallot()
}

// pushEvidence completes the attempt with its panel, and sends the bundle to the validators that will probably judge it.
func (in *Ingress) pushEvidence(entered *admission) {
	recipients := in.config.Panels.AssignPanel(entered.attempt, entered.keyID)
	entered.attemptID = signing.HashAttempt(entered.attempt)
	in.config.Evidence.Push(entered.attempt, entered.encoded, recipients)
}

func (in *Ingress) handleLedgerError(entered *admission, err error) {
	switch {
	case errors.Is(err, ledger.ErrDuplicateKey):
		in.close(entered)
		var index *uint64
		in.config.Scheduler.RunJob(runloop.PoolDisk, func() { index, err = in.config.Keys.findDecision(entered.attempt.GetSignedProposal().GetProposal()) }, func() {
			switch {
			case err != nil:
				in.fail(entered, err)
			case index == nil:
				in.fail(entered, fmt.Errorf("%w: the entry with the idempotency key is not readable", ErrUnavailable))
			default:
				in.decide(entered, *index)
			}
		})
	case errors.Is(err, ledger.ErrKeyConflict):
		in.fail(entered, fmt.Errorf("%w, which is pending", ErrKeyConflict))
	case errors.Is(err, ledger.ErrExpired), errors.Is(err, ledger.ErrExpiryTooLate):
		in.fail(entered, fmt.Errorf("%w: %w", ErrExpired, err))
	case errors.Is(err, ErrThrottled):
		in.fail(entered, err)
	case errors.Is(err, ledger.ErrTooManyPending), errors.Is(err, ledger.ErrStaleConfiguration):
		in.fail(entered, fmt.Errorf("%w: %w", ErrOverloaded, err))
	default:
		in.fail(entered, fmt.Errorf("%w: %w", ErrUnavailable, err))
	}
}

// HasUnsent reports whether an attempt waits for a ballot.
func (in *Ingress) HasUnsent() bool { return len(in.unsent) > 0 }

// TakeUnsent returns queued attempts within maxBytes, and their size, for the ballot with this sequence.
func (in *Ingress) TakeUnsent(sequence uint64, maxBytes int) (attempts []*pb.Attempt, size int) {
	const framingBytes = 4
	for ; len(in.unsent) > 0; in.unsent = in.unsent[1:] {
		entered := in.unsent[0]
		if entered.isClosed || entered.isOrdered || entered.isStored {
			continue
		}
		attemptBytes := proto.Size(entered.attempt) + framingBytes
		if size+attemptBytes > maxBytes {
			break
		}
		attempts, size, entered.sentSequence = append(attempts, entered.attempt), size+attemptBytes, sequence
		in.config.RecordStepSince(trace.AdmissionToBallot, entered.startedAt)
	}
	in.config.Evidence.HandleBallot()
	return attempts, size
}

// RequeueLost queues the attempts whose ballots were given up.
func (in *Ingress) RequeueLost() {
	for _, entered := range in.unstored {
		if !entered.isOrdered && entered.sentSequence != 0 && in.config.Outbox.IsSettled(entered.sentSequence) {
			entered.sentSequence = 0
			in.unsent = append(in.unsent, entered)
		}
	}
}

// HandleFinalized advances the admissions that a finalized block concerns.
func (in *Ingress) HandleFinalized(result *ledger.Result) {
	in.monitor.handleFinalized(result)
	for _, entry := range result.Entries {
		switch entered := in.admissions[entry.KeyID]; {
		case entered == nil:
		case entered.ProposalID == entry.ProposalID:
			in.recordStorage(entered)
			in.decide(entered, entry.Entry.GetIndex())
		default:
			in.fail(entered, newKeyConflict(entry.Entry.GetIndex()))
		}
	}
	ignored := map[signing.Digest]error{}
	for _, attempt := range result.Ignored {
		if attempt.Ingress == in.config.Self {
			ignored[attempt.AttemptID] = attempt.Err
		}
	}
	for _, entered := range in.unstored {
		isInLedger := in.config.Speculative.FindAttempt(entered.attemptID) != nil
		switch {
		case entered.isClosed:
		case in.config.Speculative.IsAvailable(entered.ProposalID) && in.config.Speculative.IsKnownAuthentic(entered.ProposalID, entered.attempt):
			in.recordStorage(entered)
			in.markStored(entered)
		case isInLedger:
			entered.isOrdered = true
		case entered.isOrdered:
			in.fail(entered, fmt.Errorf("%w: a quorum did not store the evidence in time", ErrUnavailable))
		case ignored[entered.attemptID] != nil:
			in.handleLedgerError(entered, ignored[entered.attemptID])
		case entered.sentSequence == 0:
			if err := in.config.Debts.CheckClient(getClient(entered.attempt)); err != nil {
				in.fail(entered, err)
			}
		}
	}
	in.UpdateCapacity()
	in.updateResubmissions()
}

// Reconcile abandons attempts that could not be ordered while peers still hold their evidence.
func (in *Ingress) Reconcile() {
	timeout := time.Duration(in.config.Log.Parameters.GetEvidenceTimeoutMs()) * time.Millisecond / 2
	for _, entered := range in.unstored {
		switch age := in.config.GetElapsed() - entered.startedAt; {
		case entered.isClosed:
		case !entered.isOrdered && age > timeout:
			in.fail(entered, fmt.Errorf("%w: the proposal was not ordered within %v", ErrUnavailable, timeout))
		case entered.isKeyUnchecked && !entered.isStored && age > in.config.GetLeaderTimeout():
			// The checkers may have found the key, and then another validator has the answer.
			in.fail(entered, errRestoringEntries)
		}
	}
	in.UpdateCapacity()
	in.monitor.updateLimits(in.unstored)
	in.RequeueLost()
}

// HasProposal reports whether the proposal is admitted here, and awaits storage or a signed checkpoint.
func (in *Ingress) HasProposal(proposalID signing.Digest) bool {
	matches := func(entered *admission) bool { return entered.ProposalID == proposalID }
	return slices.ContainsFunc(in.unstored, matches) || slices.ContainsFunc(in.uncovered, matches)
}

// recordStorage measures the delay of an attempt that this validator has pushed.
func (in *Ingress) recordStorage(entered *admission) {
	if !entered.isStored && entered.attemptID != (signing.Digest{}) {
		in.monitor.recordStorage(entered.startedAt, entered.Ticket.GetWaitTime())
	}
}

func (in *Ingress) markStored(entered *admission) {
	entered.Ticket.Release()
	entered.isStored = true
	for _, waiter := range entered.waiters {
		if waiter.OnStored != nil {
			waiter.OnStored()
		}
	}
}

func (in *Ingress) close(entered *admission) {
	if in.admissions[entered.keyID] == entered {
		delete(in.admissions, entered.keyID)
	}
	entered.isClosed = true
	entered.Ticket.Release()
}

func (in *Ingress) fail(entered *admission, err error) {
	in.close(entered)
	for _, waiter := range entered.waiters {
		waiter.OnDone(0, err)
	}
}

func (in *Ingress) decide(entered *admission, index uint64) {
	in.close(entered)
	entered.index = index
	in.uncovered = append(in.uncovered, entered)
	if logSize := in.config.Finalized.GetView().GetLogSize(); index < logSize {
		in.ReleaseCovered(logSize)
	}
}

// ReleaseCovered answers the waiters of all decisions below logSize.
func (in *Ingress) ReleaseCovered(logSize uint64) {
	in.uncovered = slices.DeleteFunc(in.uncovered, func(entered *admission) bool {
		if entered.index >= logSize {
			return false
		}
		in.config.RecordStepSince(trace.AdmissionToReceipt, entered.startedAt)
		for _, waiter := range entered.waiters {
			waiter.OnDone(entered.index, nil)
		}
		return true
	})
}

// FailAll ends every undecided admission, in a deterministic order.
func (in *Ingress) FailAll(err error) {
	in.monitor.adoptLedger()
	clear(in.uncharged)
	for _, keyID := range slices.SortedFunc(maps.Keys(in.admissions), signing.CompareDigests) {
		in.fail(in.admissions[keyID], err)
	}
}
