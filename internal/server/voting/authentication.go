package voting

import (
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A judge sees an attempt only after this validator has verified the client's signature, and after the attempt is charged:
// by a finalized block, or by predictedDraws for a proposed one.

// unauthenticatedTask is a task whose bundle has arrived, with the configuration that its attempt names.
type unauthenticatedTask struct {
	*task
	attempt *pb.Attempt
	log     *genesis.Log
}

// queueAuthentication verifies the attempts of one turn of the loop in one batch.
func (v *Voter) queueAuthentication(queued unauthenticatedTask) {
	if v.unauthenticated = append(v.unauthenticated, queued); len(v.unauthenticated) == 1 {
		v.config.Scheduler.RunAfter(0, v.authenticateTasks)
	}
}

func (v *Voter) authenticateTasks() {
	tasks := slices.DeleteFunc(v.unauthenticated, func(t unauthenticatedTask) bool { return t.isAuthentic || t.isRemoved })
	if v.unauthenticated = nil; len(tasks) == 0 {
		return
	}
	var errs []error
	v.config.Scheduler.RunJob(runloop.PoolEvidence, func() {
		var verifier ledger.AttemptVerifier
		for _, t := range tasks {
			verifier.AddAttempt(t.log, t.attempt)
		}
		errs = verifier.ListErrors(v.config.Log.Committee.Verifier)
	}, func() {
		for index, t := range tasks {
			if errs[index] == nil {
				v.markAuthentic(t.task)
			}
		}
	})
}

func (v *Voter) markAuthentic(t *task) {
	t.isAuthentic = true
	v.settleDraw(t)
	v.startJudging(t)
}

// settleDraw ignores a forged attempt, which the ledger admits at first but does not count.
func (v *Voter) settleDraw(t *task) {
	if t.isAuthentic && t.admitted != nil && t.admitted.NeedsVotes() {
		v.draws.settleDraw(t.admitted.GetDraw())
	}
}

// judgeProposed starts on the attempts of a proposed block that the ledger is going to count, which saves two rounds.
// The batch's signatures must have been verified.
func (v *Voter) judgeProposed(height uint64, batch *ledger.Batch) {
	if height != v.config.Speculative.GetCheckpoint().GetHeight()+1 {
		return
	}
	for attemptID, draw := range v.config.Speculative.PredictDraws(batch, v.config.Self) {
		if t := v.tasks[attemptID]; t != nil {
			t.predictedDraw = &draw
			v.startJudging(t)
		}
	}
}
