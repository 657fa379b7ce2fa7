package consensus

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestCertificatePrecedesTheProposalAfterALargeBlock(t *testing.T) {
	c := startStableCluster(t, 16)
	c.payloadBytes = minEarlyCertificatePayloadBytes
	c.runFor(time.Second)
	leader := c.getFutureLeader(0)
	c.isBlocked = func(_, _ *simulatedNode, message *pb.ConsensusMessage) bool {
		// Neither a later proposal nor gossip can bring the certificate.
		return message.GetVote() == nil && message.GetUpdate() == nil
	}
	c.runFor(2 * testBlockInterval)
	expected := leader.core.GetStatus().FinalizedHeight
	for _, node := range c.nodes {
		if height := node.core.GetStatus().FinalizedHeight; height != expected {
			t.Errorf("validator %d has finalized height %d, expected the leader's height %d", node.validator, height, expected)
		}
	}
}

func TestLeaderWithASingleCoreSendsTheCertificateOnlyWithTheProposal(t *testing.T) {
	c := startStableCluster(t, 16)
	c.payloadBytes = minEarlyCertificatePayloadBytes
	c.getFutureLeader(0).core.config.HasSingleCore = true
	c.isBlocked = func(from, to *simulatedNode, message *pb.ConsensusMessage) bool {
		if message.GetUpdate() != nil {
			t.Fatalf("validator %d sent a separate certificate to validator %d", from.validator, to.validator)
		}
		return false
	}
	c.requireProgress(time.Second)
}

func TestLeaderWaitsForStragglersForALimitedTime(t *testing.T) {
	require.SkipIfShort(t)
	const quorumDelay = 2 * testBlockInterval
	for name, test := range map[string]struct {
		stragglerCount int
		extraDelay     time.Duration
		expectedRound  time.Duration
		areDeciders    bool
		isCongested    bool
	}{
		"a twelfth is ignored":                            {2, quorumDelay / 2, quorumDelay, false, false},
		"deciders are awaited":                            {2, quorumDelay / 8, quorumDelay * 9 / 8, true, false},
		"deciders add at most a quarter":                  {2, quorumDelay / 2, quorumDelay * 5 / 4, true, false},
		"a sixth is awaited":                              {4, quorumDelay / 5, quorumDelay * 6 / 5, false, false},
		"a wait that times out is only probed":            {4, quorumDelay / 2, quorumDelay + quorumDelay/stragglerWaitDivisor/waitProbeRounds, false, false},
		"the wait doubles a congested round":              {4, quorumDelay, quorumDelay * 2, false, true},
		"a congested round doubles without stragglers":    {0, 0, quorumDelay * 2, false, true},
		"the wait doubles the round of a single core":     {4, quorumDelay, quorumDelay * 2, false, false},
		"votes that always miss the deadline are ignored": {4, quorumDelay * 3 / 2, quorumDelay, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startStableCluster(t, 24)
			c.maxNetworkDelay, c.maxSyncDelay, c.minSyncDelay = 0, 0, quorumDelay
			c.isCongested = test.isCongested
			c.getFutureLeader(0).core.config.HasSingleCore = !test.isCongested && test.extraDelay >= quorumDelay
			c.lacksDeciders = func(voters validatorset.Set) bool { return test.areDeciders && !voters.Contains(len(c.nodes)-1) }
			c.isBlocked = func(from, to *simulatedNode, message *pb.ConsensusMessage) bool {
				isDelayed := message.GetVote() != nil && from.validator >= len(c.nodes)-test.stragglerCount
				if isDelayed {
					c.schedule(c.now+test.extraDelay, func() { to.receive(from.validator, message) })
				}
				return isDelayed
			}
			c.runFor(time.Second)
			const expectedBlocks = 50
			height := len(c.checker.finalized)
			c.runFor(expectedBlocks * test.expectedRound)
			if blockCount := len(c.checker.finalized) - height; blockCount < expectedBlocks-1 || blockCount > expectedBlocks+1 {
				t.Errorf("%d blocks in %v, expected %d", blockCount, expectedBlocks*test.expectedRound, expectedBlocks)
			}
		})
	}
}
