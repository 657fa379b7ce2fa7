package voting

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxEarlyCallsPerClient bounds a client's judge calls that the ledger has yet to count. Its further attempts wait for their finalization.
const maxEarlyCallsPerClient = 256

// earlyCalls charges the judge calls on attempts whose block is only proposed, until the ledger counts them.
// It bounds the capacity that orphaned blocks can waste. Safety does not depend on it, so it is not stored.
type earlyCalls struct {
	byProposal     map[signing.Digest]earlyCall
	countsByClient map[string]int
}

type earlyCall struct {
	client    string
	chargedAt time.Duration
}

func newEarlyCalls() earlyCalls {
	return earlyCalls{byProposal: map[signing.Digest]earlyCall{}, countsByClient: map[string]int{}}
}

// chargeCall reports whether the proposal may be judged before the ledger has counted it.
func (e *earlyCalls) chargeCall(proposalID signing.Digest, client string, now time.Duration) bool {
	if _, isCharged := e.byProposal[proposalID]; isCharged || e.countsByClient[client] == maxEarlyCallsPerClient {
		return false
	}
	e.byProposal[proposalID] = earlyCall{client: client, chargedAt: now}
	e.countsByClient[client]++
	return true
}

func (e *earlyCalls) removeCharge(proposalID signing.Digest) {
	if call, isCharged := e.byProposal[proposalID]; isCharged {
		e.countsByClient[call.client]--
		delete(e.byProposal, proposalID)
	}
}

func (e *earlyCalls) pruneCharges(chargedBefore time.Duration) {
	for proposalID, call := range e.byProposal {
		if call.chargedAt < chargedBefore {
			e.removeCharge(proposalID)
		}
	}
}

func (t *task) getClient() string { return t.header.GetSignedProposal().GetProposal().GetClient() }

// markAuthentic lets the judge see the attempt, now that this validator has verified the client's signature.
func (v *Voter) markAuthentic(t *task) {
	t.isAuthentic = true
	v.settleEarlyCall(t)
	v.startJudging(t)
}

// settleEarlyCall ignores a forged attempt, which the ledger admits at first but does not count.
func (v *Voter) settleEarlyCall(t *task) {
	if t.isAuthentic && t.isCounted() {
		v.earlyCalls.removeCharge(t.admitted.ProposalID)
		v.judgeQueue.RevealCall(&t.call, v.config.GetElapsed())
		v.releaseResult(t)
	}
}

// judgeProposed starts on the attempts of a proposed block that the ledger is going to count, so that the calls overlap its finalization.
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
