package consensus

import (
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Validators that recover after the first complaints must not find the term abandoned, or the next one lacks voters.
func TestRestartOfAllValidatorsChangesTheTermOnce(t *testing.T) {
	t.Parallel()
	c := startStableCluster(t, 16)
	term, leader, nextLeader := c.getTerm(), c.getFutureLeader(0), c.getFutureLeader(1)
	for _, node := range c.nodes {
		node.kill()
	}
	c.runFor(time.Second)
	c.isBlocked = func(_, to *simulatedNode, message *pb.ConsensusMessage) bool {
		return to.validator%2 == 1 && to != leader && to != nextLeader && message.GetUpdate() != nil
	}
	c.startAll()
	c.runFor(100 * time.Millisecond)
	c.isBlocked = nil
	c.requireProgress(10 * time.Second)
	c.requireTerm(term + 1)
}

// Half of the validators never complain.
func TestRestartWaitsForAQuorumOfComplaintsOnlyBriefly(t *testing.T) {
	t.Parallel()
	c := startStableCluster(t, 16)
	for _, node := range c.nodes {
		node.kill()
	}
	c.runFor(time.Second)
	c.isBlocked = func(from, _ *simulatedNode, message *pb.ConsensusMessage) bool {
		return from.validator >= 8 && message.GetComplaint() != nil
	}
	c.startAll()
	c.requireProgress(2 * time.Second)
}
