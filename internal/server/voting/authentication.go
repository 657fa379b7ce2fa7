package voting

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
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
