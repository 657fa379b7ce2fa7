package consensus

import (
	"testing"
	"time"
)

func TestResignationEndsEachTermThatTheReplicaLeads(t *testing.T) {
	c := startStableCluster(t, 16)
	term := c.getTerm()
	leader, successor := c.getFutureLeader(0), c.getFutureLeader(1)
	successor.runEvent(successor.core.Resign)
	c.runFor(2 * time.Second)
	c.requireTerm(term)

	leader.runEvent(leader.core.Resign)
	// That is less than the time for which the others wait after a leader's connections close.
	c.runUntil(leader.core.timers.grace, func() bool { return c.getTerm() == term+2 })
	c.requireTerm(term + 2)
	c.requireProgress(300 * time.Millisecond)
	c.runFor(2 * time.Second)
	c.requireTerm(term + 2)
}
