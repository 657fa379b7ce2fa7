package voting

import (
	"maps"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxPredictedDrawsPerTerm bounds the judge calls that one leader can start for blocks that are not finalized.
// Further attempts wait for their finalization.
const maxPredictedDrawsPerTerm = 256

// predictedDraws charges the proposals that this validator judges while their block is only proposed, until the ledger does.
// If the ledger never does, later attempts of the same change or key wait for their finalization. So all leaders
// together obtain at most one uncounted verdict on a change per cooldown.
type predictedDraws struct {
	// charges holds each charge twice: by the digest of its change, and by that of its key.
	charges map[signing.Digest]predictedDraw
	// termNumber counts the terms that the replica has entered, and termChargeCount the charges of the current one.
	termNumber, termChargeCount int
}

type predictedDraw struct {
	proposalID signing.Digest
	termNumber int
	chargedAt  time.Duration
}

// chargeDraw reports whether the draw may be judged before the ledger has counted it.
func (d *predictedDraws) chargeDraw(draw ledger.Draw, now time.Duration) bool {
	_, isChangeCharged := d.charges[draw.ChangeID]
	_, isKeyCharged := d.charges[draw.KeyID]
	if isChangeCharged || isKeyCharged || d.termChargeCount == maxPredictedDrawsPerTerm {
		return false
	}
	charge := predictedDraw{proposalID: draw.ProposalID, termNumber: d.termNumber, chargedAt: now}
	d.charges[draw.ChangeID], d.charges[draw.KeyID] = charge, charge
	d.termChargeCount++
	return true
}

// settleDraw is called once a finalized block has admitted an attempt of the draw.
func (d *predictedDraws) settleDraw(draw ledger.Draw) {
	charge := d.charges[draw.KeyID]
	if charge.proposalID != draw.ProposalID {
		return
	}
	delete(d.charges, draw.ChangeID)
	delete(d.charges, draw.KeyID)
	if charge.termNumber == d.termNumber {
		d.termChargeCount--
	}
}

// enterTerm forgets the charges from before expiredBefore.
func (d *predictedDraws) enterTerm(expiredBefore time.Duration) {
	d.termNumber, d.termChargeCount = d.termNumber+1, 0
	maps.DeleteFunc(d.charges, func(_ signing.Digest, charge predictedDraw) bool { return charge.chargedAt < expiredBefore })
}
