package voting

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// judgment is the part of a task that concerns verdicts.
//
// Invariants:
//
//  1. The judge is called only if isAuthentic is set, and isJudgeStarted excludes a second call.
//  2. The task never repeats a call that has returned a verdict, which would be a second draw. handleJudgeFailure lists the failed calls that it repeats.
//  3. The judge's verdict becomes vote only after judge.CheckJudgment, and only once isCounted; see callResult.
//  4. In each state before voted, vote is nil or a provisional abstention, which the verdict replaces.
//
// States:
//
//	State     Condition                         Next state
//	idle      !isJudgeStarted                   queued, by startJudging. A screened, inherited or repeated vote needs no call
//	queued    call is in judgeQueue             running, by callJudge; idle, by withdrawQueuedCall
//	running   judging != nil                    checking, when the judge returns; held, if the call has failed
//	checking  acceptResult has a job            held, once the bundle is readable
//	held      heldResult != nil                 voted or failed, by releaseResult; idle, if a retry inherits the result
//	failed    hasFinalError, or a retry timer   idle, by restartJudging
//	voted     isBundleRead                      none
type judgment struct {
	// judged is nil until the bundle has arrived, and if the proposal takes no votes. It has LoadBundle once the bundle was recycled.
	judged *justification.Case
	screening
	// isBundleRead is set once the judge's vote is checked and released.
	isBundleRead bool
	// isAuthentic is set once this validator has verified the attempt and the client's signature.
	isAuthentic bool
	// predictedDraw is set if the ledger is expected to count the attempt when its block is finalized.
	predictedDraw *ledger.Draw
	// heldResult waits for releaseResult, or is nil.
	heldResult *callResult
	// hasFinalError is set if the judge has failed on this case. Only a repetition that the ledger has counted clears it.
	hasFinalError bool
	// hasFailedSinceRecovery is set if the latest call ended after the judge's last recovery, with a failure that is likely to be due to the case.
	hasFailedSinceRecovery bool
	// errorCount is the number of consecutive calls that reached the judge and got a retryable error other than a rate limit.
	errorCount int
	// outageCount is the number of the judge's recoveries that a failed call on this case has preceded.
	outageCount int
	// redrawDeadline is 0 unless the task waits, until then, for the ledger to count the repetition of a call that has timed out.
	redrawDeadline time.Duration
	// retryDelay is the backoff after the last failed call, or 0.
	retryDelay     time.Duration
	isJudgeStarted bool
	// readerCount counts the jobs that read judged.
	readerCount int
	// failedReads holds the arguments of awaitBundle.
	failedReads []func()
	// checkTime is the result of estimateCheckTime.
	checkTime time.Duration
	// wasJudgeCalled means that a judge may still read judged, because a call with an error need not have ended.
	wasJudgeCalled bool
	judgeStartedAt time.Duration
	call           load.Call
	// judging is the argument of the judge call in progress.
	judging *justification.Case
	vote    *pb.Vote
	// section is nil unless vote has a rationale.
	// The store has no plain copy of a text with a shared digest, so a repeated vote takes rationaleText.
	section       *rationale.Section
	rationaleText string
	// needsInlineText is set once vote cannot wait for a batch.
	needsInlineText bool

	confirmationRequestCount int
	isConfirming             bool
	// confirmations passed the check and wait for a ballot.
	confirmations []ballot.Confirmation
	// failedCitations did not pass, and are not checked again.
	failedCitations map[citationKey]bool
	// voteSyncNumber is the sync that makes the dissent record of vote durable; 0 without one.
	voteSyncNumber uint64
}

func (v *Voter) needsJudgment(t *task) bool {
	return t.admitted != nil && t.admitted.NeedsJudgmentOf(v.config.Self)
}

// startJudging obtains one judgment per proposal; only a call that fails is repeated.
// The judge is not trusted: its justification is checked before signing.
func (v *Voter) startJudging(t *task) {
	if v.restoreVote(t) || t.judged == nil || t.isJudgeStarted || !t.isAuthentic || !v.config.IsParticipating() ||
		!v.passesScreening(t) || v.inheritJudgment(t) || v.repeatDissent(t) {
		return
	}
	isProposed := t.admitted == nil && t.predictedDraw != nil && t.proposedAt.Height > v.config.Finalized.GetHeight()
	mayStartEarly := isProposed && !v.config.HasDependentJudgeCalls && v.judgeQueue.CanConcealCall(v.config.GetElapsed())
	if !v.needsJudgment(t) && (!mayStartEarly || !v.earlyCalls.chargeCall(t.proposalID, t.getClient(), v.config.GetElapsed())) {
		return
	}
	t.isJudgeStarted, t.judgeStartedAt = true, v.config.GetElapsed()
	v.recordFirstCall(t)
	t.call.Client, t.call.IsConcealed, t.call.Start = t.getClient(), isProposed, func() { v.callJudge(t) }
	t.call.Deadline = t.judgeStartedAt + ledger.MaxDeadlineFactor*time.Duration(v.config.Log.Parameters.GetDecisionDeadlineMs())*time.Millisecond
	if v.judgeQueue.AddCall(&t.call, t.judgeStartedAt); !v.evidence.HasMemoryForContents() {
		v.unloadCase(t) // It does nothing unless the call is queued.
	}
}

// CountFreeSlots returns the number of further bundles that this validator can take, given its judge, its memory
// and its spool. It is negative if it has too many.
func (v *Voter) CountFreeSlots() int {
	return min(v.judgeQueue.CountFreeSlots(), v.evidence.CountFreeSlots())
}

func (v *Voter) callJudge(t *task) {
	if !v.evidence.HasMemoryForContents() {
		v.lendCase(t)
	}
	judged := t.judged
	t.judging, t.wasJudgeCalled = judged, true
	v.judgeCallCount++
	v.config.Judge(judged, func(judgment judge.Judgment, err error) {
		judged.DropLentBundle()
		t.judging, t.hasFailedSinceRecovery = nil, false
		if v.judgeQueue.FinishCall(&t.call, err, v.config.GetElapsed()); t.isRemoved {
			v.judgeQueue.RemoveCall(&t.call)
		}
		if err != nil && !t.isRemoved && !v.evidence.HasBundle(t.id) { // The judge has not got the case.
			v.judgeQueue.RemoveCall(&t.call)
			v.awaitBundle(t, func() {
				v.restartJudging(t)
				v.resumeSuccessor(t)
			})
		} else if isCanceled := t.isRemoved && v.findOwnCall(t) == nil; !isCanceled {
			v.config.ObserveJudgment(judgment, err)
			v.acceptResult(t, callResult{judgment: judgment, err: err, isCaseError: v.isCaseError(t, judgment.Vote.GetAbstentionReason(), err)})
		}
	})
}

func (v *Voter) withdrawQueuedCall(t *task) {
	if v.judgeQueue.RemoveCall(&t.call) {
		t.isJudgeStarted = false
	}
}

func (v *Voter) setVote(t *task, vote *pb.Vote) {
	t.vote = vote
	v.markUnsent(t)
}

// checkJudgeTimeout abstains if the evidence or the judge is late. A later verdict replaces the abstention.
func (v *Voter) checkJudgeTimeout(t *task, now time.Duration) {
	if t.vote != nil || !v.needsJudgment(t) {
		return
	}
	timeout := time.Duration(v.config.Log.Parameters.GetJudgeTimeoutMs()) * time.Millisecond
	switch {
	case t.judging != nil && now-t.call.GetStartTime() >= timeout: // A call that is still queued is no failure of the judge.
		v.setVote(t, judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT))
	case t.lacksBundle() && v.isAsked(t) && now-t.admittedAt >= timeout:
		v.setVote(t, judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_EVIDENCE_MISSING))
	}
}

// CountJudgeCalls returns the number of calls of the judge since the start.
func (v *Voter) CountJudgeCalls() uint64 { return v.judgeCallCount }
