package voting

import (
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// callResult is the end of a judge call.
//
// Invariant: it reaches no ballot, store or load report until a finalized block has counted its proposal toward
// max_attempts_per_change. Only releaseResult passes it on. See journal/decisions/verdict-release.md.
//
//	State     Fields of the task           Ends when
//	called    isJudgeStarted               the judge returns
//	checking  isJudgeStarted               judge.CheckJudgment returns; failures and removed tasks skip this state
//	held      heldResult                   the task is counted, a counted retry takes the result, or the task expires
//	released  vote, or a retry of the call
type callResult struct {
	judgment judge.Judgment
	err      error
	// isCaseError is set if the call has failed, and the judge attributes that to the case.
	isCaseError bool
	// isRepeated is set if judgment.Vote was released before. It then names its stored rationale.
	isRepeated bool
	// rationale is set by the check of a judgment that has one.
	rationale *rationale.Encrypted
}

func (r *callResult) isFailure() bool {
	return r.err != nil || judge.IsFailureReason(r.judgment.Vote.GetAbstentionReason())
}

// isCounted reports whether a finalized block has counted the attempt's proposal, provided that the attempt is authentic.
func (t *task) isCounted() bool { return t.admitted != nil && t.admitted.NeedsVotes() }

// acceptResult checks the justification at once, so that the release needs no job and shares the sync of the next block vote.
func (v *Voter) acceptResult(t *task, result callResult) {
	if t.isRemoved || result.isFailure() {
		v.holdResult(t, result)
		return
	}
	key := t.rationaleKey
	var checked judge.Judgment
	var err error
	v.readCase(t, func(judged *justification.Case) {
		// A repeated rationale is encrypted again, because each attempt can have another salt.
		if digest, digestErr := signing.DecodeDigest(result.judgment.Vote.GetRationaleDigest()); result.isRepeated && digestErr == nil {
			text, readErr := v.config.Store.GetRationale(digest)
			if result.judgment.Rationale = string(text); readErr != nil {
				v.config.Logger.Error("a repeated vote lacks its rationale, which the disk has lost", "error", readErr)
			}
		}
		if checked, err = judge.LoadAndCheckJudgment(judged, result.judgment); checked.Rationale != "" {
			result.rationale = rationale.Encrypt(key, judged.ProposalID, checked.Vote.GetVerdict(), checked.Rationale)
		}
	}, func() {
		if err != nil && !t.isRemoved {
			v.awaitBundle(t, func() { v.acceptResult(t, result) })
			return
		}
		// The spool drops the bundle of a removed task. A retry that inherits the result checks it on its own bundle.
		if err == nil && checked.Vote != result.judgment.Vote {
			result = callResult{judgment: checked, rationale: result.rationale}
		}
		v.holdResult(t, result)
	})
}

// repeatVote gives the task a vote that this validator has released for its proposal. It is checked again, because the attempts' expiries may differ.
func (v *Voter) repeatVote(t *task, vote *pb.Vote, rationaleText string) {
	t.isJudgeStarted, t.judgeStartedAt = true, v.config.GetElapsed()
	vote = proto.CloneOf(vote) // The loop may yet write the digest of the original's text.
	v.acceptResult(t, callResult{judgment: judge.Judgment{Vote: vote, Rationale: rationaleText}, isRepeated: true, isCaseError: judge.IsFailureReason(vote.GetAbstentionReason())})
}

func (v *Voter) holdResult(t *task, result callResult) {
	t.heldResult = &result
	v.activateTask(t)
	v.releaseResult(t)
	v.resumeSuccessor(t)
}

// releaseResult does nothing unless the task is counted and holds a result.
func (v *Voter) releaseResult(t *task) {
	result := t.heldResult
	if result == nil || t.isRemoved || t.isBundleRead || !t.isCounted() || v.awaitsFinalSalt(t) {
		return
	}
	t.heldResult = nil
	if v.judgeQueue.RevealCall(&t.call, v.config.GetElapsed()); result.isFailure() {
		v.handleJudgeFailure(t, result)
		return
	}
	vote := v.storeRationale(t, result)
	v.storeDissent(t, vote)
	v.traceVerdict(t)
	t.isBundleRead = true
	v.recycleBundle(t)
	v.setVote(t, vote)
}
