package consensus

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSlowQuorumGetsFewProbesWhileTermsFail(t *testing.T) {
	t.Parallel()
	const validatorCount, oneWayDelay, duration = 16, 200 * time.Millisecond, 10 * time.Second
	c := startStableCluster(t, validatorCount)
	for _, node := range c.nodes {
		node.receiveDelay = oneWayDelay
	}
	c.stallLeaders(5)
	c.runFor(3 * time.Second)
	term, probeCount := c.getTerm(), 0
	c.isBlocked = func(_, _ *simulatedNode, message *pb.ConsensusMessage) bool {
		if message.GetLatencyProbe() != nil {
			probeCount++
		}
		return false
	}
	c.runFor(duration)
	// Each replica probes all after each pause, and the leader three times in a leader timeout.
	const period = 2*oneWayDelay + testLeaderTimeout
	maxCount := validatorCount * int(validatorCount*duration/period+3*duration/testLeaderTimeout)
	if c.getTerm() == term || probeCount > maxCount {
		t.Errorf("%d terms ended with %d probes, expected some and at most %d", c.getTerm()-term, probeCount, maxCount)
	}
}

func TestLargeCommitteeReplacesFiveStallingLeadersInTime(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	c := startStableCluster(t, 128)
	c.lossRate = 0.02
	term := c.getTerm()
	c.stallLeaders(5)
	c.runFor(100 * time.Millisecond)
	c.requireProgress(10*time.Second - 100*time.Millisecond)
	c.requireTerm(term + 5)
}

func TestHealEndsTheExtensionOfALargeCommitteeInTime(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	c := startStableCluster(t, 128)
	c.minSyncDelay = maxQuorumDelay
	if !c.runUntil(time.Minute, func() bool { return c.nodes[5].core.latency.getLongestSample() >= maxQuorumDelay }) {
		t.Fatalf("the quorum delay is %v, expected %v", c.nodes[5].core.getQuorumDelay(), maxQuorumDelay)
	}
	c.stallLeaders(5)
	c.minSyncDelay = 0
	c.runFor(maxQuorumDelay) // The syncs in progress end.
	c.requireProgress(10 * time.Second)
}
