package voting

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// firstCalls gives all attempts of a proposal the result of one judge call. That call outlives its attempt:
// canceling it would let an ingress keep the fast verdicts and draw the slow ones again.
type firstCalls struct {
	byProposal map[signing.Digest]*firstCall
	// detached lists the calls whose tasks are removed. It may contain forgotten ones.
	detached []*firstCall
}

type firstCall struct {
	draw         ledger.Draw
	judgeVersion string
	// task holds the result. successor is the latest task that has waited for it, or nil.
	task, successor *task
}

func (v *Voter) recordFirstCall(t *task) {
	call := &firstCall{judgeVersion: t.judged.JudgeVersion, task: t}
	if t.admitted != nil {
		call.draw = t.admitted.GetDraw()
	} else {
		call.draw = *t.predictedDraw
	}
	if v.firstCalls.byProposal == nil {
		v.firstCalls.byProposal = map[signing.Digest]*firstCall{}
	}
	v.firstCalls.byProposal[t.proposalID] = call
}

// findOwnCall returns nil unless the task has made its proposal's call.
func (v *Voter) findOwnCall(t *task) *firstCall {
	if call := v.firstCalls.byProposal[t.proposalID]; call != nil && call.task == t {
		return call
	}
	return nil
}

// inheritJudgment reports whether another attempt's call determines the task's vote, and casts that once it is known.
func (v *Voter) inheritJudgment(t *task) bool {
	call := v.firstCalls.byProposal[t.proposalID]
	if call == nil || call.task == t || !t.hasJudgeAndPolicy(call.judgeVersion, call.task.header.GetPolicyDigest()) {
		return false
	}
	switch first := call.task; {
	case !t.isCounted() || first.admitted != nil && !first.isRemoved && !v.needsJudgment(t):
	case first.isBundleRead:
		v.repeatVote(t, first.vote, first.rationaleText)
	case first.heldResult != nil: // The call becomes that of this task.
		result := *first.heldResult
		first.heldResult, first.isJudgeStarted = nil, false
		v.judgeQueue.RemoveCall(&first.call)
		v.recordFirstCall(t)
		t.isJudgeStarted, t.judgeStartedAt = true, v.config.GetElapsed()
		v.acceptResult(t, result)
	case first.hasFinalError:
		v.recordFirstCall(t)
		t.isJudgeStarted, t.hasFinalError, t.hasFailedSinceRecovery = true, true, true
		v.setVote(t, judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE))
	case first.isJudgeStarted:
		call.successor = t
	default: // The call was withdrawn from the queue, or has failed and is to be repeated.
		return false
	}
	return true
}

// resumeSuccessor is called once the task has its result.
func (v *Voter) resumeSuccessor(t *task) {
	if call := v.findOwnCall(t); call != nil && call.successor != nil {
		v.startJudging(call.successor)
	}
}

// detachCall cancels the call of a task that is being removed, unless another attempt may need its result.
func (v *Voter) detachCall(t *task) {
	if call := v.findOwnCall(t); call != nil && v.config.Speculative.HasDraw(call.draw) {
		v.firstCalls.detached = append(v.firstCalls.detached, call)
	} else {
		v.forgetCall(t)
	}
}

func (v *Voter) forgetCall(t *task) {
	if v.findOwnCall(t) != nil {
		delete(v.firstCalls.byProposal, t.proposalID)
	}
	// The next epoch resumes the calls on the proposals that the last block of this one has dropped.
	if t.judging != nil && v.config.CancelJudge != nil && v.config.Speculative.GetNextMembership() == nil {
		v.config.CancelJudge(t.judging)
	}
}

// pruneDetachedCalls forgets the calls of decided and expired proposals.
func (v *Voter) pruneDetachedCalls() {
	v.firstCalls.detached = slices.DeleteFunc(v.firstCalls.detached, func(call *firstCall) bool {
		isObsolete := v.findOwnCall(call.task) == nil || !v.config.Speculative.HasDraw(call.draw)
		if isObsolete {
			v.forgetCall(call.task)
		}
		return isObsolete
	})
}
