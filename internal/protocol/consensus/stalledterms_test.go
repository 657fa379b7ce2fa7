package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// startWithWithheldVotes returns a cluster in which each quorum needs the slow validator 0, because those at firstLiar and later never vote.
func startWithWithheldVotes(t *testing.T, validatorCount, firstLiar int, slowDelay time.Duration) *cluster {
	c := newCluster(t, validatorCount, 1)
	c.byzantineCount = validatorCount - firstLiar
	c.startAll()
	c.requireProgress(10 * time.Second)
	for _, liar := range c.nodes[firstLiar:] {
		liar.adversary = withholdingAdversary
	}
	c.nodes[0].receiveDelay = slowDelay
	return c
}

func (c *cluster) requireStableLeader() {
	c.t.Helper()
	term := c.getTerm()
	c.runFor(time.Minute)
	c.requireTerm(term)
	c.requireProgress(20 * time.Second)
}

// With seven validators, a period of seven would give each long term to the liar.
func TestWithheldVotesDoNotStopASlowQuorum(t *testing.T) {
	for _, size := range []struct{ validatorCount, firstLiar int }{{4, 3}, {7, 5}, {16, 11}} {
		for _, slowDelay := range []time.Duration{time.Second, 3 * time.Second} {
			t.Run(fmt.Sprintf("%d validators, delay %v", size.validatorCount, slowDelay), func(t *testing.T) {
				c := startWithWithheldVotes(t, size.validatorCount, size.firstLiar, slowDelay)
				c.runFor(2 * time.Minute)
				c.requireStableLeader()
			})
		}
	}
}

func TestLiarsThatAlternateTheirDelayDoNotPreventTheExtension(t *testing.T) {
	c := startWithWithheldVotes(t, 16, 11, 1500*time.Millisecond)
	for _, liar := range c.nodes[12:] {
		liar.adversary = &adversary{rewrite: func(node *simulatedNode, peer int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
			if message.GetLatencyAnswer() != nil && (int(c.now/(3*time.Second))+node.validator)%4 != 0 {
				return nil
			}
			return withholdingAdversary.rewrite(node, peer, message)
		}}
	}
	c.runFor(2 * time.Minute)
	c.requireStableLeader()
}

// checkHealInExtendedTerm heals the network at the start of an extended term. Its leader and the next ones lie, and only that leader answers probes.
func (c *cluster) checkHealInExtendedTerm() error {
	slow := c.nodes[0]
	isReady := func() bool {
		leader := c.getFutureLeader(0)
		return leader.validator > 0 && leader.validator+c.byzantineCount <= len(c.nodes) && c.nodes[1].core.isTermExtended() && c.nodes[2].core.isTermExtended()
	}
	// Without votes, each extended term fails too.
	c.isBlocked = func(_, _ *simulatedNode, message *pb.ConsensusMessage) bool { return message.GetVote() != nil }
	if !c.runUntil(10*time.Minute, isReady) {
		c.t.Fatal("no term was extended in 10 minutes")
	}
	for _, node := range c.nodes {
		node.adversary = nil
	}
	c.stallLeaders(c.byzantineCount)
	for offset := 1; offset < c.byzantineCount; offset++ {
		c.getFutureLeader(offset).adversary = &adversary{rewrite: func(node *simulatedNode, peer int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
			if message.GetLatencyAnswer() != nil {
				return nil
			}
			return stallingAdversary.rewrite(node, peer, message)
		}}
	}
	c.isBlocked, slow.receiveDelay = nil, 0
	if duration := c.requireProgress(time.Minute); duration > 10*time.Second {
		return fmt.Errorf("progress resumed %v after the heal, expected at most 10 s", duration)
	}
	return nil
}

func TestHealEndsAnExtendedTermOfALiar(t *testing.T) {
	require.NoError(t, startWithWithheldVotes(t, 16, 11, 3*time.Second).checkHealInExtendedTerm())
}

// The slow validator is prompt once during the stall, so its heal adds nobody to promptPeers.
func TestSecondHealEndsAnExtendedTermOfALiar(t *testing.T) {
	checkSecondHeal := func(validatorCount, firstLiar int) error {
		c := startWithWithheldVotes(t, validatorCount, firstLiar, 0)
		c.isBlocked = func(_, _ *simulatedNode, message *pb.ConsensusMessage) bool { return message.GetVote() != nil }
		c.runFor(12 * time.Second)
		c.nodes[0].receiveDelay = 3 * time.Second
		c.runFor(2 * time.Second)
		return c.checkHealInExtendedTerm()
	}
	require.NoError(t, checkSecondHeal(4, 3))
	require.NoError(t, checkSecondHeal(16, 14))
	knownbug.ExpectFailure(t, "V5-320", checkSecondHeal(16, 11), "after the heal")
}

func TestFastRoundsEndTheExtension(t *testing.T) {
	c := startWithWithheldVotes(t, 16, 11, time.Second)
	c.runFor(2 * time.Minute)
	for _, node := range c.nodes {
		node.adversary = nil
	}
	c.runFor(10 * time.Second)
	if slices.ContainsFunc(c.nodes, func(node *simulatedNode) bool { return node.core.stall.failedCount > 0 }) {
		t.Error("a replica counts failed terms after 10 s of fast rounds")
	}
}
