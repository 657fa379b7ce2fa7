package voting

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A judge sees an attempt only after this validator has verified the client's signature, and after the attempt is charged:
// by a finalized block, or by predictedDraws for a proposed one.

func (v *Voter) markAuthentic(t *task) {
	t.isAuthentic = true
	v.settleDraw(t)
	v.startJudging(t)
}

// settleDraw ignores a forged attempt, which the ledger admits at first but does not count.
func (v *Voter) settleDraw(t *task) {
	if t.isAuthentic && t.admitted != nil && t.admitted.NeedsVotes() {
		v.draws.removeDraw(t.admitted.ProposalID)
	}
}

// exceedsAttemptLimit reports whether an admitted attempt is one draw too many, given an orphaned one that the ledger has not counted.
func (v *Voter) exceedsAttemptLimit(t *task) bool {
	changeID := t.admitted.GetDraw().ChangeID
	return v.draws.hasUncountedDraw(changeID) && v.config.Speculative.IsOutOfDraws(changeID)
}

// voteWithoutJudge reports whether an earlier attempt determines the task's vote, and casts that once it is known.
func (v *Voter) voteWithoutJudge(t *task) bool {
	if v.inheritJudgment(t) {
		return true
	}
	if v.needsJudgment(t) && v.exceedsAttemptLimit(t) {
		t.isJudgeStarted = true
		v.setVote(t, judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_ATTEMPT_LIMIT))
	}
	return t.isJudgeStarted
}

// judgeProposed starts on the attempts of a proposed block that the ledger is going to count, which saves two rounds.
// The batch's signatures must have been verified.
func (v *Voter) judgeProposed(height uint64, batch *ledger.Batch) {
	if height != v.config.Speculative.GetCheckpoint().GetHeight()+1 {
		return
	}
	tasks := make([]*task, 0, len(batch.Attempts))
	for attemptID, draw := range v.config.Speculative.PredictDraws(batch, v.config.Self) {
		if t := v.tasks[attemptID]; t != nil {
			t.predictedDraw, tasks = &draw, append(tasks, t)
		}
	}
	for _, t := range interleaveClients(tasks) {
		v.startJudging(t)
	}
}

// interleaveClients sorts each client's first task before any second one, and so on. If a burst has more verdicts
// than are ready by the block vote, only the burst then loses a round.
func interleaveClients(tasks []*task) []*task {
	counts := make(map[string]int, len(tasks))
	for _, t := range tasks {
		client := t.header.GetSignedProposal().GetProposal().GetClient()
		t.clientRank = counts[client]
		counts[client]++
	}
	slices.SortStableFunc(tasks, func(a, b *task) int { return a.clientRank - b.clientRank })
	return tasks
}
