package voting

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A case that the judge did not assess is offered again after a delay that doubles between these bounds.
const minJudgeRetryDelay, maxJudgeRetryDelay = 100 * time.Millisecond, 3200 * time.Millisecond

// minPersistentErrorCount is the number of consecutive retryable errors, or of outages with a failed call, from which a case no longer counts as part of a backlog.
const minPersistentErrorCount = 3

// handleJudgeFailure takes a call that ended with err or with a failure reason. A provisional abstention lets the ledger ask further validators.
//
//	Cause                           The call is repeated                       Failure notice, from the deadline on
//	rate limit, failed judge        always                                     after three outages
//	other retryable error           always                                     after three in a row
//	timeout of a working judge      once, after the ledger has counted that    after that
//	error attributed to the case    never                                      yes
func (v *Voter) handleJudgeFailure(t *task, result *callResult) {
	reason, err := result.judgment.Vote.GetAbstentionReason(), result.err
	t.hasFinalError = result.isCaseError
	if reason != pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT {
		reason = pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE // The ledger takes a version mismatch as final.
	} else if !t.hasFinalError {
		t.hasFinalError = true
		v.requestRedraw(t)
	}
	if t.hasFinalError {
		v.storeDissent(t, judge.NewAbstention(reason))
	}
	if err == nil || judge.IsRateLimit(err) {
		t.errorCount, t.hasFailedSinceRecovery = 0, t.hasFinalError || err == nil && reason != pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT
	} else if !errors.Is(err, judge.ErrNotSent) {
		t.errorCount++
		t.hasFailedSinceRecovery = t.errorCount >= minPersistentErrorCount
	}
	// One error or a rate limit does not justify the cost of a wider panel.
	if t.vote == nil && (err == nil || t.retryDelay > 0 && !judge.IsRateLimit(err)) {
		v.setVote(t, judge.NewAbstention(reason))
	}
	if t.hasFinalError {
		return
	}
	t.retryDelay = min(cmp.Or(2*t.retryDelay, minJudgeRetryDelay), maxJudgeRetryDelay)
	// The members of a lineage share a provider, and should not all return to it at once.
	delay := max(t.retryDelay, judge.GetRetryDelay(err)) + v.config.GetStaggerDelay(t.retryDelay/2)
	v.config.Scheduler.RunAfter(delay, func() { v.restartJudging(t) })
}

// requestRedraw makes the task send its only retry notice, unless the change has no attempt left.
func (v *Voter) requestRedraw(t *task) {
	if lacksRetryNotice, _ := v.config.Speculative.FindMissingNotices(t.id, v.config.Self); lacksRetryNotice && v.config.Speculative.MayRepeatDraw(t.id) {
		t.redrawDeadline = v.config.GetElapsed() + time.Duration(v.config.Log.Parameters.GetDecisionDeadlineMs())*time.Millisecond
		v.redraws = append(v.redraws, t)
	}
}

// startCountedRedraws must be called while the speculative ledger is at the finalized block.
func (v *Voter) startCountedRedraws() {
	v.redraws = slices.DeleteFunc(v.redraws, func(t *task) bool {
		switch {
		case t.isRemoved || t.redrawDeadline == 0:
		case v.config.Speculative.IsRepeatedDrawCounted(t.id, v.config.Self):
			if dissent := v.config.Store.FindDissent(t.proposalID); dissent != nil {
				v.revokeDissent(dissent)
			}
			t.hasFailedSinceRecovery = false
			v.restartJudging(t)
		case v.config.GetElapsed() < t.redrawDeadline && v.config.Speculative.MayRepeatDraw(t.id):
			return false
		default:
			t.redrawDeadline = 0
			v.activateTask(t)
		}
		return true
	})
}

// isCaseError reports whether the judge attributes the failure of the task's call to the case. After an early timeout, the agent has given up on it.
func (v *Voter) isCaseError(t *task, reason pb.AbstentionReason, err error) bool {
	isEarly := v.config.GetElapsed()-t.call.GetStartTime() < time.Duration(v.config.Log.Parameters.GetJudgeTimeoutMs())*time.Millisecond
	return err == nil && (reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE || reason == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT && isEarly)
}

// HandleJudgeRecovery resets the backoff of the calls that a provider's failure has ended. A final error stays:
// the judge has attributed it to its case, and a repetition would let a judge that fails instead of rejecting draw until it endorses.
func (v *Voter) HandleJudgeRecovery() {
	for _, call := range v.firstCalls.detached {
		if call.task.hasFailedCall() {
			v.restartJudging(call.task)
		}
	}
	v.activateParked(math.MaxInt64)
	for _, t := range v.orderedTasks {
		if t.errorCount > 0 {
			t.outageCount++
		}
		t.hasFailedSinceRecovery, t.retryDelay, t.errorCount = t.hasFinalError, 0, 0
		if t.hasFailedCall() {
			v.restartJudging(t)
		}
	}
}

// QueueFailureNotices sends the notices that the ledger lacks. A probe must have followed the judge's last failure:
// otherwise the start of an outage would count as a dissent. Without isJudgeWorking, only final errors count.
func (v *Voter) QueueFailureNotices(isJudgeWorking bool) {
	for _, t := range v.orderedTasks {
		if notices := v.listDueNotices(t, isJudgeWorking); len(notices) > 0 && t.sentSequence == 0 && len(t.confirmations) == 0 {
			t.confirmations = notices
			v.markUnsent(t)
		}
	}
}

func (v *Voter) listDueNotices(t *task, isJudgeWorking bool) (notices []ballot.Confirmation) {
	failsOnCase := (t.hasFailedSinceRecovery || t.outageCount >= minPersistentErrorCount) && (isJudgeWorking || t.hasFinalError)
	awaitsRedraw := t.redrawDeadline != 0
	if !failsOnCase && !awaitsRedraw {
		return nil
	}
	lacksRetryNotice, lacksFailureNotice := v.config.Speculative.FindMissingNotices(t.id, v.config.Self)
	if awaitsRedraw && lacksRetryNotice {
		notices = append(notices, ballot.NewRetryNotice())
	}
	if failsOnCase && !awaitsRedraw && lacksFailureNotice {
		notices = append(notices, ballot.NewFailureNotice())
	}
	return notices
}

// hasFailedCall reports whether the task's call has failed for its provider, and no repetition is scheduled.
func (t *task) hasFailedCall() bool {
	result := t.heldResult
	return result != nil && (result.err != nil || result.judgment.Vote.GetAbstentionReason() == pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH)
}

func (v *Voter) restartJudging(t *task) {
	t.isJudgeStarted, t.hasFinalError, t.heldResult, t.redrawDeadline = false, false, nil, 0
	v.activateTask(t)
	v.startJudging(t)
}
