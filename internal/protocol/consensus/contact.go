package consensus

import (
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// ConfirmPeerContact returns nil if t peers have sent their certificates within the last leader timeout. Otherwise it asks for them.
// It cannot require more, because any t+1 validators must serve the history.
func (c *Core) ConfirmPeerContact(now time.Duration) error {
	c.now = now
	var answered validatorset.Set
	for peer, state := range c.peers.states {
		if now < state.contactUntil {
			answered.Add(peer)
		}
	}
	if answered.Count() >= c.committee.GetFaultTolerance() {
		return nil
	}
	if now >= c.peers.nextContactAt {
		c.peers.nextContactAt = now + c.timers.retransmit
		c.requestCertificates(answered)
	}
	return fmt.Errorf("%d peers have sent their certificates, expected at least %d", answered.Count(), c.committee.GetFaultTolerance())
}
