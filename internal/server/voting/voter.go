package voting

import (
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Voter turns evidence and judgments into this validator's statements. It implements evidence.Handler.
//
// The fast path acknowledges, checks and judges an attempt as soon as it is in a proposed block, and sends the vote once that block
// is finalized. Periodic reconciliation with the ledger repairs whatever that path loses: orphaned blocks, dropped pushes and ballots, restarts.
type Voter struct {
	config   Config
	evidence *evidence.Service
	tasks    map[signing.Digest]*task
	// orderedTasks lists the tasks that are not parked, for deterministic iteration. It may contain removed ones.
	orderedTasks []*task
	// parked has a list for each of parkingDurations.
	parked [len(parkingDurations)]parkedTasks
	// uncut lists the tasks whose votes await a ballot that takes texts.
	// hasUrgentText is set if one has needsInlineText.
	uncut         []*task
	hasUrgentText bool
	// unsent lists the tasks that may have something new to state.
	unsent         []*task
	judgeCallCount uint64
	judgeQueue     *load.JudgeQueue
	// participatedAt is the last time at which the replica was up to date.
	participatedAt time.Duration
	checks         *checkQueue
	keyLookups     *runloop.Batcher
	earlyCalls     earlyCalls
	firstCalls     firstCalls
	fallbacks      fallbackBudget
	// redraws lists the tasks that have a redrawDeadline, and some that had one.
	redraws []*task
}

// task is this validator's work on one attempt.
//
// Invariants:
//
//  1. Until isRemoved is set, the task is in Voter.tasks, and either in Voter.orderedTasks or parked.
//  2. It makes statements only while findPosition finds a position.
//  3. It acknowledges its shard only after the sync shardSyncNumber, and sends its vote only after the sync voteSyncNumber.
//  4. sent is not proof of delivery. RequeueLost repeats what the ledger lacks once the ballot sentSequence is settled.
//
// States:
//
//	State      Condition                  May state          Next state
//	unordered  no position                nothing            proposed or admitted; removed, at the evidence timeout
//	proposed   proposedAt is unfinalized  storage and check  admitted; unordered, if its block may be orphaned
//	admitted   admitted != nil            everything         parked, if isIdleUntil; removed, when a finalized block closes the attempt
//	parked     parkedIn != nil            nothing            admitted, by activateTask or at parkedUntil; removed
//	removed    isRemoved                  nothing            none. A retry can inherit its judge call; see firstcalls.go
type task struct {
	id        signing.Digest
	createdAt time.Duration
	parking
	// admitted is the ledger's record, once the attempt is in a finalized block.
	admitted   *ledger.Attempt
	admittedAt time.Duration
	// verdictStep is the result of classifyVerdict at admittedAt.
	verdictStep trace.Step
	// proposedAt is the attempt's position in the block proposedIn, if its height is above the finalized height.
	proposedAt ballot.Position
	proposedIn signing.Digest

	// shardSyncNumber is the sync that makes the shard durable; 0 without a shard.
	shardSyncNumber uint64
	// promptHolders are the validators that had stored their shards at the first reconciliation at which more than t+f had.
	promptHolders validatorset.Set
	// expectsPush is set if the replica was up to date at the admission. pushDueAt is 0 until CountMissingShards sets it.
	expectsPush bool
	pushDueAt   time.Duration
	// ordered is the attempt in the latest block that has proposed it, whose memory the ledger is going to keep.
	ordered *pb.Attempt
	// header and proposalID are set once the bundle has arrived, and attestedAtMs with isEvidenceChecked.
	header       *pb.Attempt
	proposalID   signing.Digest
	attestedAtMs int64
	// manifest is set from the check of the evidence until the task has stated it.
	manifest *pb.Manifest
	// earlyBundle arrived before the ledger had the attempt's configuration.
	earlyBundle *bundle.Bundle
	// isEvidenceChecked and an unused idempotency key together make isChecked.
	isEvidenceChecked, isLookingUpKey, isChecked bool
	// isAvailabilityFinal is set once a finalized block has made the attempt available.
	isAvailabilityFinal bool
	judgment

	// sent is the union of the statements sent; sentSequence is the latest ballot that had one.
	sent              sentFacts
	sentSequence      uint64
	isUnsent, isUncut bool
	isRemoved         bool
	isAttemptShared   bool
}

// New returns a Voter, and starts the evidence service that it handles.
func New(config Config) (*Voter, *evidence.Service) {
	v := &Voter{
		config: config, tasks: map[signing.Digest]*task{}, judgeQueue: load.NewJudgeQueue(config.GetJudgeConcurrency),
		earlyCalls: newEarlyCalls(),
		checks:     newCheckQueue(config.Scheduler, config.CoreCount), keyLookups: runloop.NewBatcher(config.Scheduler, runloop.PoolDisk),
	}
	v.evidence = evidence.NewService(evidence.Config{
		Log: config.Log, Self: config.Self, Scheduler: config.Scheduler, Network: config.Network, MemoryBytes: config.MemoryBytes, GetFreeMemoryBytes: config.GetFreeMemoryBytes,
		Store: config.Store, Handler: v, Logger: config.Logger, FindConfiguration: config.Finalized.FindConfiguration, NewSalt: config.NewSalt,
		ConfirmShardKept: config.ConfirmShardKept,
		CreateSpoolFile:  func(sizeBytes uint64) (evidence.SpoolFile, error) { return config.Store.CreateSpoolFile(sizeBytes) },
	})
	return v, v.evidence
}

// UpdateParticipation drops the bundles that are pushed to a replica that is far behind. Their proposals are
// decided before it can judge them, and they would take its memory and the processor time that it needs to catch up.
func (v *Voter) UpdateParticipation(now time.Duration) {
	if v.config.IsParticipating() {
		v.participatedAt = now
	}
	v.evidence.IgnorePushedBundles(now-v.participatedAt > v.config.GetLeaderTimeout())
}

func (v *Voter) ensureTask(id signing.Digest) *task {
	t := v.tasks[id]
	if t == nil {
		t = &task{id: id, createdAt: v.config.GetElapsed()}
		v.tasks[id] = t
		v.orderedTasks = append(v.orderedTasks, t)
	}
	v.activateTask(t)
	return t
}

func (v *Voter) removeTask(id signing.Digest) {
	if t := v.tasks[id]; t != nil {
		v.withdrawQueuedCall(t)
		v.detachCall(t)
		t.leaveParking()
		t.isRemoved, t.judged, t.earlyBundle = true, nil, nil
		delete(v.tasks, id)
		v.repeatFailedReads(t)
	}
}

// HandleShard implements evidence.Handler.
func (v *Voter) HandleShard(attemptID signing.Digest) {
	t := v.ensureTask(attemptID)
	t.shardSyncNumber = v.config.Syncer.GetNextSyncNumber()
	v.markUnsent(t)
}

// HandleBundle implements evidence.Handler.
func (v *Voter) HandleBundle(attemptID, proposalID signing.Digest, attempt *pb.Attempt, received *bundle.Bundle, authenticChange *justification.Change) {
	t := v.ensureTask(attemptID)
	t.header, t.proposalID = attempt, proposalID
	if v.prepareCase(t, attempt, received, authenticChange); authenticChange != nil {
		v.markAuthentic(t)
	}
}

// prepareCase builds the judge's case under the configuration that the attempt names. It parses the change if that is nil.
func (v *Voter) prepareCase(t *task, attempt *pb.Attempt, received *bundle.Bundle, change *justification.Change) {
	log := v.config.Finalized.FindConfiguration(attempt.GetConfigurationSequence())
	if log == nil {
		t.earlyBundle = received
		return
	}
	t.earlyBundle = nil
	domain := log.FindDomainByPolicy(attempt.GetPolicyDigest())
	var err error
	if change == nil {
		change, err = justification.ParseChange(attempt.GetSignedProposal().GetProposal().GetChange())
	}
	if domain == nil || domain.Rule == nil && !domain.IsObserved || err != nil || log.Quarantined.Contains(v.config.Self) {
		v.evidence.RecycleBundle(t.id) // The ledger would ignore a vote.
		return
	}
	t.judged = &justification.Case{
		ProposalID: t.proposalID, Change: change, Bundle: received, Policy: domain.Policy,
		ExpiresAtMs: attempt.GetSignedProposal().GetExpiresAtMs(), JudgeVersion: log.Validators[v.config.Self].GetJudgeVersion(),
	}
	t.checkTime = estimateCheckTime(t.judged)
}

// HandleCheck implements evidence.Handler.
func (v *Voter) HandleCheck(attemptID signing.Digest, manifest *pb.Manifest) {
	t := v.ensureTask(attemptID)
	t.isEvidenceChecked, t.manifest, t.attestedAtMs = true, manifest, search.FindAttestedTimeMs(manifest)
	v.markAuthentic(t)
	v.completeCheck(t)
}

// completeCheck vouches for an attempt unless its idempotency key is decided. The ledger's duplicate window is
// short, so without this lookup a faulty ingress could have a client's late retry decided a second time.
func (v *Voter) completeCheck(t *task) {
	if !t.isEvidenceChecked || t.isChecked || t.isLookingUpKey || t.header == nil {
		return
	}
	t.isLookingUpKey = true
	signed, isUnused := t.header.GetSignedProposal(), false
	v.keyLookups.RunJob(func() { isUnused = v.config.IsKeyUnused(signed) }, func() {
		if t.isLookingUpKey = isUnused; isUnused {
			v.config.ConfirmUndecided(t.header, t.proposalID, t.attestedAtMs, func(isUndecided bool) {
				t.isLookingUpKey, t.isChecked = false, isUndecided
				v.markUnsent(t)
			})
		}
	})
}

// HandleExpiry implements evidence.Handler.
func (v *Voter) HandleExpiry(attemptID signing.Digest) { v.removeTask(attemptID) }

// IsProposed implements evidence.Handler.
func (v *Voter) IsProposed(attemptID signing.Digest) bool {
	t := v.tasks[attemptID]
	return t != nil && t.proposedAt.Height > 0
}

// HandleProposed checks the signatures of a proposed block while the replica waits for the disk and the next round,
// and starts on the block's attempts.
func (v *Voter) HandleProposed(block execution.ProposedBlock) {
	log, done := v.config.Finalized.GetGovernance().Log, func() {}
	if len(block.Batch.Attempts) > 0 {
		v.evidence.FlushSignatures(func() {})
		done = func() { v.judgeProposed(block.Height, block.Batch) }
	}
	v.config.Scheduler.RunJob(runloop.PoolOrdering, func() { block.Batch.VerifySignatures(log) }, done)
	for offset, attempt := range block.Batch.Attempts {
		t := v.ensureTask(attempt.ID)
		t.setProposingBlock(block.ID)
		t.ordered, t.proposedAt = attempt.Attempt, ballot.Position{Height: block.Height, Offset: uint32(offset)}
		v.markUnsent(t)
	}
}

// EnterTerm discards what depends on the unfinalized blocks of earlier terms.
func (v *Voter) EnterTerm() { v.forgetProposedPositions() }

// forgetProposedPositions is called when unfinalized blocks may be orphaned.
func (v *Voter) forgetProposedPositions() {
	for _, t := range v.orderedTasks {
		t.proposedAt = ballot.Position{}
	}
}

// adoptAdmitted starts the tasks of the attempts that a finalized block has admitted, and so releases their verdicts.
func (v *Voter) adoptAdmitted(blockID signing.Digest, result *ledger.Result) {
	for _, id := range result.Admitted {
		if attempt := v.config.Speculative.FindAttempt(id); attempt != nil {
			t := v.ensureTask(id)
			t.setProposingBlock(blockID)
			v.adoptAttempt(t, attempt)
		}
	}
}

// HandleFinalized starts and ends the tasks of the attempts that a finalized block has admitted and closed.
func (v *Voter) HandleFinalized(blockID signing.Digest, result *ledger.Result) {
	v.adoptAdmitted(blockID, result)
	v.finalizeAvailability(result.Available...)
	v.pruneDissents()
	v.startCountedRedraws()
	storedRoots := make(map[signing.Digest]bool, len(result.Closed))
	missedRoots := v.listMissedShards(result.Closed)
	for _, id := range result.Closed {
		if t := v.tasks[id]; t != nil && v.hasDurableShard(t) && t.admitted != nil {
			storedRoots[signing.Digest(t.admitted.Header.GetEncoding().GetShardRoot())] = true
		}
		v.traceDecision(v.tasks[id])
		v.removeTask(id)
		v.evidence.Release(id)
	}
	for _, entry := range result.Entries {
		v.earlyCalls.removeCharge(entry.ProposalID)
		if decision := entry.Entry.GetDecision(); decision != nil && !storedRoots[signing.Digest(decision.GetEncoding().GetShardRoot())] {
			v.config.RepairShard(entry.Entry.GetIndex(), missedRoots[signing.Digest(decision.GetEncoding().GetShardRoot())])
		}
	}
}

// AnswerRequests starts the judgments and confirmations that a block asks for. They do no harm if it is orphaned.
func (v *Voter) AnswerRequests(result *ledger.Result) {
	for _, id := range result.Available {
		if t := v.tasks[id]; t != nil && v.config.Speculative.FindAttempt(id) != nil {
			v.startJudging(t)
			v.startObjectionCheck(t)
		}
	}
	for _, id := range result.Widened {
		if v.config.Speculative.FindAttempt(id) != nil {
			v.handleWidened(id)
		}
	}
	for _, id := range result.NeedConfirmation {
		if t := v.tasks[id]; t != nil && v.config.Speculative.FindAttempt(id) != nil {
			v.startConfirming(t)
		}
	}
}

func (v *Voter) adoptAttempt(t *task, attempt *ledger.Attempt) {
	if t.admitted == nil {
		t.admittedAt, t.expectsPush = v.config.GetElapsed(), v.config.IsParticipating()
		t.verdictStep = t.classifyVerdict()
		v.evidence.Retain(attempt.ID)
		v.fallbacks.admittedCount++
	} else if t.admitted != attempt {
		t.sent, t.sentSequence = sentFacts{}, 0 // The new record may lack the statements of the old one.
	}
	t.admitted, t.ordered = attempt, attempt.Header
	if t.earlyBundle != nil {
		v.prepareCase(t, attempt.Header, t.earlyBundle, nil)
	}
	v.settleEarlyCall(t)
	v.startJudging(t)
	v.startObjectionCheck(t)
	if t.sentSequence == 0 {
		v.markUnsent(t)
	}
}

// AdoptLedger replaces all tasks by those of a restored ledger.
func (v *Voter) AdoptLedger() {
	v.activateParked(math.MaxInt64)
	for _, t := range v.orderedTasks {
		if !t.isRemoved && t.admitted != nil && v.config.Speculative.FindAttempt(t.id) == nil {
			v.removeTask(t.id)
			v.evidence.Release(t.id)
		}
	}
	v.forgetProposedPositions()
	for attempt := range v.config.Speculative.ListAttempts() {
		if v.adoptAttempt(v.ensureTask(attempt.ID), attempt); attempt.IsAvailable() {
			v.finalizeAvailability(attempt.ID)
		}
	}
}

// Reconcile fetches missing evidence, applies timeouts and queues again what did not reach the ledger.
func (v *Voter) Reconcile() {
	now := v.config.GetElapsed()
	evidenceTimeout := time.Duration(v.config.Log.Parameters.GetEvidenceTimeoutMs()) * time.Millisecond
	isParticipating := v.config.IsParticipating()
	v.orderedTasks = slices.DeleteFunc(v.orderedTasks, func(t *task) bool { return t.isRemoved })
	v.unsent = slices.DeleteFunc(v.unsent, func(t *task) bool { return t.isRemoved })
	v.uncut = slices.DeleteFunc(v.uncut, func(t *task) bool { return t.isRemoved })
	v.judgeQueue.Tick(now)
	v.config.Author.SetJudgeTime(v.GetJudgeTime())
	v.activateParked(now)
	for _, t := range v.orderedTasks {
		switch {
		case t.admitted != nil && isParticipating:
			v.repeatFailedReads(t)
			v.queueFallback(t, now-t.admittedAt)
			v.completeCheck(t)
			v.startJudging(t)
			v.startObjectionCheck(t)
			v.checkJudgeTimeout(t, now)
		case t.admitted == nil && now-t.createdAt > evidenceTimeout && t.shardSyncNumber == 0 && t.header == nil:
			// With evidence, the task ends through HandleExpiry.
			v.removeTask(t.id)
		case t.admitted == nil && t.isJudgeStarted && now-t.judgeStartedAt > v.config.GetOrderingTimeout():
			v.withdrawQueuedCall(t) // Its block may never be finalized.
		}
	}
	v.fallbacks.runFallbacks()
	v.earlyCalls.pruneCharges(now - time.Duration(v.config.Log.Parameters.GetMaxProposalLifetimeMs())*time.Millisecond)
	v.pruneDetachedCalls()
	v.RequeueLost()
	v.parkIdleTasks(now)
}
