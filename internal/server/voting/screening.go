package voting

import (
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// screening is the part of a task that concerns judge.ScreenCase. That runs as soon as the bundle is authentic, and so overlaps the ordering.
type screening struct {
	isScreeningStarted, isScreened, isObjectionCheckStarted bool
	// screenedJudgment is nil unless the case needs no judge.
	screenedJudgment *judge.Judgment
	// rationaleKey is set with isScreened, because the evidence may be compressed when the text arrives.
	rationaleKey rationale.Key
}

// passesScreening reports whether the task's case is known to need the judge. It starts the screening, or casts its vote when that is due.
// Such a vote takes no slot of the judge's queue, and is not reported to ObserveJudgment, because it would hide an outage.
func (v *Voter) passesScreening(t *task) bool {
	switch {
	case !t.isScreeningStarted:
		v.startScreening(t)
	case t.screenedJudgment != nil && v.needsJudgment(t):
		t.isJudgeStarted, t.judgeStartedAt = true, v.config.GetElapsed()
		v.acceptResult(t, callResult{judgment: *t.screenedJudgment})
	}
	return t.isScreened && t.screenedJudgment == nil
}

func (v *Voter) startScreening(t *task) {
	t.isScreeningStarted = true
	var result *judge.Judgment
	var key rationale.Key
	v.readCase(t, func(judged *justification.Case) {
		key = rationale.DeriveKey(judged.Bundle)
		if judgment, isDecided := judge.ScreenCase(judged); isDecided {
			result = new(judgment)
		}
	}, func() {
		t.isScreened, t.screenedJudgment, t.rationaleKey = true, result, key
		v.startJudging(t)
	})
}

func (v *Voter) needsObjectionCheck(t *task) bool {
	return t.admitted != nil && !t.isObjectionCheckStarted && t.admitted.NeedsObjectionCheckOf(v.config.Self)
}

// startObjectionCheck votes on a proposal beyond the attempt limit. The vote depends on no judge, so it needs no release.
func (v *Voter) startObjectionCheck(t *task) {
	if !v.needsObjectionCheck(t) || t.judged == nil || !t.isAuthentic || !v.config.IsParticipating() {
		return
	}
	t.isObjectionCheckStarted = true
	var vote *pb.Vote
	v.readCase(t, func(judged *justification.Case) {
		if loaded, err := judged.LoadCase(); err == nil {
			vote = judge.CheckObjections(loaded)
		}
	}, func() {
		switch {
		case t.isRemoved:
		case vote == nil:
			v.awaitBundle(t, func() { t.isObjectionCheckStarted = false })
		default:
			v.setVote(t, vote)
		}
	})
}
