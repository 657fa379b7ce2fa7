package consensus

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (c *cluster) stallLeaders(leaderCount int) {
	for termOffset := range leaderCount {
		c.getFutureLeader(termOffset).adversary = stallingAdversary
	}
}

func TestTermStartsIfThreeRoundsExceedTheLongTimeout(t *testing.T) {
	for _, syncDelay := range []time.Duration{800 * time.Millisecond, 2 * time.Second} {
		c := newCluster(t, 4, 1)
		c.minSyncDelay = syncDelay
		c.startAll()
		c.requireProgress(time.Minute)
		term := c.getTerm()
		c.runFor(time.Minute)
		c.requireTerm(term)
	}
}

func TestTimeoutShrinksWhenRoundsAreFastAgain(t *testing.T) {
	c := newCluster(t, 16, 1)
	c.minSyncDelay = 2 * time.Second
	c.startAll()
	c.requireProgress(time.Minute)
	c.minSyncDelay = 0
	c.runFor(5 * time.Second)
	c.stallLeaders(5)
	c.requireProgress(10 * time.Second)
}

func TestHealEndsTheExtensionWithinAFaultyLeadersTerm(t *testing.T) {
	c := newCluster(t, 16, 1)
	c.maxNetworkDelay = 2 * time.Second
	c.startAll()
	isBarelyExtended := func(node *simulatedNode) bool { return node.core.getQuorumDelay() < maxQuorumDelay/2 }
	for slices.ContainsFunc(c.nodes, isBarelyExtended) {
		if c.runFor(10 * time.Millisecond); c.now > 5*time.Minute {
			t.Fatalf("the quorum delay is %v after %v, expected an extension", c.nodes[0].core.getQuorumDelay(), c.now)
		}
	}
	c.stallLeaders(maxByzantineCount)
	c.maxNetworkDelay = 2 * time.Millisecond
	c.requireProgress(10 * time.Second)
}

// Validator 3 answers latency probes at once, but every quorum needs validator 2, whose messages are slow.
func TestValidatorThatDoesNotVoteDoesNotEndTheExtension(t *testing.T) {
	checkProgress := func(t *testing.T, disableVotes func(*simulatedNode)) error {
		c := startStableCluster(t, 4)
		disableVotes(c.nodes[3])
		c.nodes[2].receiveDelay = time.Second
		c.runFor(time.Minute)
		term, height := c.getTerm(), c.nodes[0].certifiedHeight
		if c.runFor(time.Minute); c.getTerm() != term || c.nodes[0].certifiedHeight == height {
			return fmt.Errorf("%d terms ended and %d blocks were certified in a minute, expected a stable leader", c.getTerm()-term, c.nodes[0].certifiedHeight-height)
		}
		return nil
	}
	t.Run("stalled disk", func(t *testing.T) {
		require.NoError(t, checkProgress(t, func(node *simulatedNode) { node.syncedAt = time.Hour }))
	})
	t.Run("incomplete recovery", func(t *testing.T) {
		require.NoError(t, checkProgress(t, func(node *simulatedNode) {
			node.kill()
			node.start()
			node.core.SetMinHeight(math.MaxUint64, nil)
		}))
	})
	t.Run("liar that takes part only in changes of the term", func(t *testing.T) {
		require.NoError(t, checkProgress(t, func(node *simulatedNode) {
			node.adversary = withholdingAdversary
		}))
	})
}

func startWithLeaderTimeout(t *testing.T, leaderTimeout time.Duration, byzantineCount int) *cluster {
	c := newCluster(t, 16, 1)
	for _, node := range c.nodes {
		node.start()
		config := node.core.config
		config.LeaderTimeout, config.ByzantineCount = leaderTimeout, byzantineCount
		node.core = New(config, node.executed)
		node.core.RestoreSafetyFile(node.disk.safetyFile)
	}
	c.requireProgress(time.Minute)
	return c
}

// leaderTimeoutLimitsMs holds the limits of genesis.Log.CheckLeaderTimeout, from f = 1.
var leaderTimeoutLimitsMs = []time.Duration{2494, 1805, 1414, 1162, 987}

func TestLargestLeaderTimeoutResumesWithinTenSeconds(t *testing.T) {
	for index, timeoutMs := range leaderTimeoutLimitsMs {
		c := startWithLeaderTimeout(t, timeoutMs*time.Millisecond, index+1)
		c.stallLeaders(index + 1)
		c.requireProgress(10 * time.Second)
	}
}

func TestTimeoutsOfFaultyLeadersTotalUnderTenSeconds(t *testing.T) {
	for index, limitMs := range leaderTimeoutLimitsMs {
		for timeout := testLeaderTimeout; timeout <= limitMs*time.Millisecond; timeout += time.Millisecond {
			timers := deriveTimers(Config{LeaderTimeout: timeout, ByzantineCount: index + 1})
			longTimeout, usualTimeout := timers.getStartTimeout(minLongTermPeriod-1), timers.getStartTimeout(0)
			if total := timers.getProgressTimeout() + longTimeout + time.Duration(index)*usualTimeout; total >= 10*time.Second || longTimeout < usualTimeout {
				t.Fatalf("with leader timeout %v, %d faulty leaders may take %v, of which the long term has %v", timeout, index+1, total, longTimeout)
			}
		}
	}
}

func TestSlowRoundsWithinTheConfiguredTimeoutKeepTheLeader(t *testing.T) {
	c := startWithLeaderTimeout(t, 4*time.Second, maxByzantineCount)
	term := c.getTerm()
	c.minSyncDelay = 2500 * time.Millisecond
	c.runFor(time.Minute)
	c.requireTerm(term)
	c.requireProgress(time.Minute)
}

// Such a complaint would count toward t+1 with those of liars, although the leader has done nothing wrong.
func TestFollowerThatSkipsTheFirstRoundDoesNotComplain(t *testing.T) {
	r := newScriptedReplica(t)
	reply := wrapUpdate(&pb.CertificateSet{TimeoutCertificate: r.buildTimeoutCertificate(0, view{})}, r.core.config.Nonce[:])
	reply.GetUpdate().IsRecovered = true
	r.deliver(1, reply)
	r.deliver(2, reply)
	hasComplained := func() bool {
		return slices.ContainsFunc(r.sent, func(message *pb.ConsensusMessage) bool { return message.GetComplaint() != nil })
	}
	if hasComplained() {
		t.Error("the replica complained before any timeout")
	}
	r.now += testLeaderTimeout
	for range maxStallExtensions + 1 {
		r.now = max(r.runTick(), r.now+testLeaderTimeout)
	}
	if !hasComplained() {
		t.Error("the replica did not complain about a term without progress")
	}
}

// startWithoutSpareValidators stops t followers, and returns one of the others.
func startWithoutSpareValidators(t *testing.T) (*cluster, *simulatedNode) {
	c := startStableCluster(t, 16)
	for offset := range 5 {
		c.getFutureLeader(8 + offset).kill()
	}
	return c, c.getFutureLeader(7)
}

func TestSlowMemberOfEveryQuorumEndsNoTerm(t *testing.T) {
	require.SkipIfShort(t)
	c, slow := startWithoutSpareValidators(t)
	term := c.getTerm()
	for range 5 {
		slow.receiveDelay = 900 * time.Millisecond
		c.runFor(3 * time.Second)
		slow.receiveDelay = 0
		c.runFor(20 * time.Second)
	}
	if c.getTerm() != term {
		t.Errorf("%d terms ended, expected 0", c.getTerm()-term)
	}
}

func TestLiarsCannotLengthenTheQuorumDelay(t *testing.T) {
	c := startStableCluster(t, 16)
	for offset := range maxByzantineCount {
		c.getFutureLeader(offset).adversary = &adversary{rewrite: func(node *simulatedNode, peer int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
			if answer := message.GetLatencyAnswer(); answer != nil {
				answer.SyncDurationNs = math.MaxInt64
			}
			return stallingAdversary.rewrite(node, peer, message)
		}}
	}
	honestTerm := c.getTerm() + maxByzantineCount
	if c.runFor(8 * time.Second); c.getTerm() < honestTerm {
		t.Errorf("a liar still leads after 8 s, in term %d", c.getTerm())
	}
}
