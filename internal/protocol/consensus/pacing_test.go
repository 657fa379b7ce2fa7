package consensus

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSlowRoundsOfALargeCommitteeCauseFewProbes(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const validatorCount, duration = 128, 7 * time.Second
	c := startStableCluster(t, validatorCount)
	c.minSyncDelay = 450 * time.Millisecond
	c.runFor(3 * time.Second)
	term, probeCount := c.getTerm(), 0
	c.isBlocked = func(_, _ *simulatedNode, message *pb.ConsensusMessage) bool {
		if message.GetLatencyProbe() != nil {
			probeCount++
		}
		return false
	}
	c.minSyncDelay = 1500 * time.Millisecond
	c.runFor(duration)
	c.requireTerm(term)
	// The leader gets each repetition, and every other peer answers at once.
	if maxCount := validatorCount * validatorCount * int(duration/testLeaderTimeout); probeCount == 0 || probeCount > maxCount {
		t.Errorf("the replicas sent %d probes, expected 1 to %d", probeCount, maxCount)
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
