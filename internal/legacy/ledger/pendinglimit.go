package ledger

import "fmt"

// pendingLimit applies max_pending_per_ingress to the attempts of one block.
//
// A client that retries has an attempt at several ingresses, and a few such proposals could fill all of them. So an ingress
// at its limit may still order new proposals, until as many are its own or it has twice as many attempts.
type pendingLimit struct {
	// ownCounts holds, by ingress, the pending proposals whose oldest attempt it has ordered. It is nil until it is needed.
	ownCounts []uint32
}

func (c *pendingLimit) checkIngress(l *Ledger, ingress int, isNewProposal bool) error {
	limit, attemptCount := l.log.Parameters.GetMaxPendingPerIngress(), l.attemptsByIngress[ingress]
	if attemptCount >= limit && (!isNewProposal || attemptCount-limit >= limit || c.countOwnProposals(l, ingress) >= limit) {
		return fmt.Errorf("%w: validator %d has reached max_pending_per_ingress %d", ErrTooManyPending, ingress, limit)
	}
	if isNewProposal && c.ownCounts != nil {
		c.ownCounts[ingress]++
	}
	return nil
}

func (c *pendingLimit) countOwnProposals(l *Ledger, ingress int) uint32 {
	if c.ownCounts == nil {
		c.ownCounts = make([]uint32, len(l.validators))
		for _, p := range l.pending {
			for owner := range p.attempts[0].ingresses.All() {
				c.ownCounts[owner]++
				break
			}
		}
	}
	return c.ownCounts[ingress]
}
