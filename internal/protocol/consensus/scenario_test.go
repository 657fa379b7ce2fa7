package consensus

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// All durations in this file are simulated time.

func TestEveryCommitteeSizeMakesProgress(t *testing.T) {
	require.SkipIfShort(t)
	for _, validatorCount := range []int{1, 2, 3, 4, 5, 16, 64, validatorset.MaxValidators} {
		c := newCluster(t, validatorCount, 1)
		c.startAll()
		t.Logf("%d validators: first checkpoint after %v", validatorCount, c.requireProgress(2*time.Second))
	}
}

func TestBlockRateAndMessageCount(t *testing.T) {
	for _, test := range []struct {
		hasWork        bool
		expectedBlocks int
	}{{true, 100}, {false, 2}} {
		c := startStableCluster(t, 16)
		c.hasWork = test.hasWork
		term, height, messageCount := c.getTerm(), len(c.checker.finalized), c.messageCount
		c.runFor(2 * time.Second)
		c.requireTerm(term)
		blockCount := len(c.checker.finalized) - height
		if blockCount < test.expectedBlocks-1 || blockCount > test.expectedBlocks+1 {
			t.Errorf("hasWork %t: %d blocks in 2 s, expected %d", test.hasWork, blockCount, test.expectedBlocks)
		}
		// A proposal and a vote per follower and block, and 20 progress reports per replica and second.
		if sent, limit := c.messageCount-messageCount, 2*15*(blockCount+1)+16*41; sent > limit {
			t.Errorf("hasWork %t: %d messages in 2 s, expected at most %d", test.hasWork, sent, limit)
		}
	}
}

func TestLeaderFailure(t *testing.T) {
	require.SkipIfShort(t)
	for name, test := range map[string]struct {
		fail    func(*simulatedNode)
		timeout time.Duration
	}{
		"connection reset": {(*simulatedNode).kill, 300 * time.Millisecond},
		"power loss":       {(*simulatedNode).crash, time.Second},
		"restart":          {func(node *simulatedNode) { node.crash(); node.start() }, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startStableCluster(t, 64)
			term := c.getTerm()
			test.fail(c.getFutureLeader(0))
			t.Logf("progress after %v", c.requireProgress(test.timeout))
			c.requireTerm(term + 1)
		})
	}
}

func TestFollowerFaultsDoNotChangeTheTerm(t *testing.T) {
	c := startStableCluster(t, 4)
	term := c.getTerm()
	for index, fault := range []func(*simulatedNode){
		func(node *simulatedNode) { node.pausedUntil = c.now + 2*time.Second },
		(*simulatedNode).kill,
		func(node *simulatedNode) { node.crash(); node.disk = simulatedDisk{} },
		func(node *simulatedNode) { c.partition(validatorset.New(node.validator)) },
	} {
		for offset := 1; offset < 4; offset++ {
			fault(c.getFutureLeader(offset))
			c.runFor(2 * time.Second)
			c.isBlocked = nil
			c.startAll()
			c.requireProgress(time.Second)
			c.runFor(testLeaderTimeout)
			if c.getTerm() != term {
				t.Fatalf("fault %d of follower %d changed the term", index, offset)
			}
		}
	}
}

func TestStallOfAllReplicasDoesNotChangeTheTerm(t *testing.T) {
	c := startStableCluster(t, 16)
	term := c.getTerm()
	for _, node := range c.nodes {
		node.pausedUntil = c.now + 3*time.Second + c.drawDuration(200*time.Millisecond)
	}
	c.requireProgress(4 * time.Second)
	c.runFor(time.Second)
	c.requireTerm(term)
}

func TestSlowRoundsExtendTheTimeout(t *testing.T) {
	c := startStableCluster(t, 4)
	term := c.getTerm()
	for _, c.minSyncDelay = range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		c.requireProgress(5 * time.Second)
	}
	c.requireTerm(term)
}

func TestClusterStartsOnSlowDisks(t *testing.T) {
	c := newCluster(t, 4, 1)
	c.minSyncDelay = 450 * time.Millisecond
	c.startAll()
	c.requireProgress(15 * time.Second)
	term := c.getTerm()
	c.runFor(10 * time.Second)
	c.requireTerm(term)
}

func TestBusyLeadersGetMoreTime(t *testing.T) {
	const proposalDelay = 600 * time.Millisecond
	c := startStableCluster(t, 16)
	c.runFor(15 * time.Second)
	c.isBlocked = func(from, to *simulatedNode, message *pb.ConsensusMessage) bool {
		isFirst := message.GetProposal().GetBlock().GetHeader().GetRound() == 1
		if isFirst {
			c.schedule(c.now+proposalDelay, func() { to.receive(from.validator, message) })
		}
		return isFirst
	}
	c.getFutureLeader(0).kill()
	c.requireProgress(4 * time.Second)
	c.hasWork = false
	if c.runFor(time.Minute); c.getFutureLeader(1).core.GetStatus().Backoff != 0 {
		t.Error("the backoff is above 0 after a minute of progress")
	}
}

func TestSuspectedLeaderIsReplacedAtTPlusOne(t *testing.T) {
	c := startStableCluster(t, 7)
	term := c.getTerm()
	suspect := func(offsets ...int) {
		for _, offset := range offsets {
			node := c.getFutureLeader(offset)
			node.runAt(c.now, func() { node.core.SuspectLeader(c.now) })
		}
		c.runFor(3 * testLeaderTimeout)
	}
	suspect(0, 1, 2)
	suspect(3, 4) // The first complaints have expired.
	c.requireTerm(term)
	suspect(1, 2, 3)
	c.requireTerm(term + 1)
}

func TestWholeClusterRestart(t *testing.T) {
	c := startStableCluster(t, 16)
	for range 3 {
		for _, node := range c.nodes {
			node.crash()
			c.schedule(c.now+c.drawDuration(100*time.Millisecond), node.start)
		}
		c.runFor(100 * time.Millisecond)
		t.Logf("progress after %v", c.requireProgress(2*time.Second))
	}
}

func TestEveryDiskIsReplacedInTurn(t *testing.T) {
	c := startStableCluster(t, 4)
	for _, node := range c.nodes {
		node.crash()
		node.disk = simulatedDisk{}
		node.start()
		c.requireProgress(2 * time.Second)
	}
}

func TestHealAfterPartition(t *testing.T) {
	require.SkipIfShort(t)
	for _, test := range []struct {
		validatorCount int
		duration       time.Duration
		faultyLeaders  int
		timeout        time.Duration
	}{
		{64, 3 * time.Second, 0, 2 * time.Second},
		{64, 3 * time.Second, maxByzantineCount, 10 * time.Second},
		{16, time.Minute, maxByzantineCount, 10 * time.Second},
		{4, time.Hour, 1, 10 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d validators, %v, %d faulty leaders", test.validatorCount, test.duration, test.faultyLeaders), func(t *testing.T) {
			c := startStableCluster(t, test.validatorCount)
			for offset := range test.faultyLeaders {
				c.getFutureLeader(offset + 1).adversary = stallingAdversary
			}
			c.partition(validatorset.NewRange(test.validatorCount / 2))
			messageCount := c.messageCount
			c.runFor(test.duration)
			rate := float64(c.messageCount-messageCount) / test.duration.Seconds() / float64(test.validatorCount)
			if limit := float64(20 + 5*test.validatorCount); rate > limit {
				t.Errorf("each replica sent %.0f messages/s during the partition, expected at most %.0f", rate, limit)
			}
			c.isBlocked = nil
			t.Logf("progress after %v", c.requireProgress(test.timeout))
		})
	}
}

func TestSilentLeadersAreSkippedEarly(t *testing.T) {
	require.SkipIfShort(t)
	c := startStableCluster(t, 64)
	term := c.getTerm()
	for offset := range maxByzantineCount {
		c.getFutureLeader(offset + 1).adversary = silentAdversary
	}
	c.partition(validatorset.NewRange(32))
	c.runFor(3 * time.Second)
	c.isBlocked = nil
	t.Logf("progress after %v", c.requireProgress(2200*time.Millisecond))
	c.requireTerm(term + maxByzantineCount + 1)
}

func TestReplicasInDifferentTermsConverge(t *testing.T) {
	c := startStableCluster(t, 16)
	var isolated validatorset.Set
	for validator := 11; validator < 16; validator++ {
		isolated.Add(validator)
		c.isBlocked = func(from, to *simulatedNode, _ *pb.ConsensusMessage) bool {
			return isolated.Contains(from.validator) || isolated.Contains(to.validator)
		}
		leader := c.getFutureLeader(0)
		leader.crash()
		leader.start()
		c.runFor(3 * time.Second)
	}
	for offset := range c.committee.GetFaultTolerance() {
		c.nodes[(int(c.getTerm())+offset)%11].adversary = silentAdversary
	}
	c.isBlocked = nil
	c.requireProgress(10 * time.Second)
}

func TestTimeoutsAreBounded(t *testing.T) {
	timers := deriveTimers(Config{BlockInterval: testBlockInterval, LeaderTimeout: testLeaderTimeout})
	for _, firstTerm := range []uint64{0, math.MaxUint64 - 300} {
		for term := firstTerm; term <= firstTerm+200; term++ {
			total := timers.getProgressTimeout()
			for offset := range uint64(maxByzantineCount) {
				timeout := timers.getStartTimeout(term + offset)
				if timeout < testLeaderTimeout {
					t.Fatalf("start timeout of term %d is %v", term+offset, timeout)
				}
				total += timeout
			}
			if total > 8*time.Second {
				t.Fatalf("an established leader and %d more from term %d may take %v", maxByzantineCount, term, total)
			}
		}
	}
}

func TestInvalidVotesDoNotCorruptCertificates(t *testing.T) {
	require.SkipIfShort(t)
	c := startStableCluster(t, 64)
	term, height := c.getTerm(), len(c.checker.finalized)
	c.duplicationRate = 0.5
	for offset := range c.committee.GetFaultTolerance() {
		c.getFutureLeader(offset + 1).adversary = forgingAdversary
	}
	c.runFor(time.Second)
	c.requireTerm(term)
	if blockCount := len(c.checker.finalized) - height; blockCount < 49 {
		t.Errorf("%d blocks in 1 s, expected one per block interval", blockCount)
	}
}

func TestStarvedReplicasFollow(t *testing.T) {
	require.SkipIfShort(t)
	c := startStableCluster(t, 64)
	term := c.getTerm()
	c.getFutureLeader(0).adversary = starvingAdversary
	var slowest time.Duration
	for range 20 {
		slowest = max(slowest, c.requireProgress(400*time.Millisecond))
	}
	c.requireTerm(term)
	var totalLag, worstLag time.Duration
	const sampleCount = 200
	starved := c.nodes[c.committee.GetQuorumSize():]
	for range sampleCount {
		c.runFor(7 * time.Millisecond)
		for _, node := range starved {
			lag := time.Duration(len(c.checker.finalized)-int(node.core.GetStatus().FinalizedHeight)) * testBlockInterval
			totalLag, worstLag = totalLag+lag, max(worstLag, lag)
		}
	}
	meanLag := totalLag / time.Duration(sampleCount*len(starved))
	t.Logf("lag behind the leader: mean %v, worst %v; slowest checkpoint %v", meanLag, worstLag, slowest)
	if meanLag > 100*time.Millisecond {
		t.Errorf("mean lag is %v, expected at most 100ms", meanLag)
	}
}

func TestCatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		outage            time.Duration
		payloadBytes      int
		areBlocksLost     bool
		expectedSnapshots int
	}{
		"blocks":             {outage: 2 * time.Second},
		"one block a reply":  {outage: 200 * time.Millisecond, payloadBytes: MaxPayloadBytes/2 + 1},
		"snapshot":           {outage: 10 * time.Second, expectedSnapshots: 1},
		"no peer has blocks": {outage: 1300 * time.Millisecond, areBlocksLost: true, expectedSnapshots: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startStableCluster(t, 7)
			term, node := c.getTerm(), c.getFutureLeader(1)
			c.getFutureLeader(2).adversary = forgingAdversary
			node.crash()
			c.payloadBytes = test.payloadBytes
			c.runFor(test.outage)
			c.payloadBytes = 0
			for _, peer := range c.nodes {
				if test.areBlocksLost {
					peer.firstServedHeight = peer.disk.base.Checkpoint.GetHeight() + 1
				}
			}
			node.start()
			node.executionTime = testBlockInterval / 4
			if node.core.GetStatus().IsRecovered {
				t.Error("IsRecovered is true before any peer replied")
			}
			c.runUntil(2*time.Second, func() bool { return node.core.GetStatus().IsRecovered })
			c.requireProgress(200 * time.Millisecond)
			if status := node.core.GetStatus(); !status.IsRecovered || node.snapshotCount != test.expectedSnapshots {
				t.Errorf("status %+v after %d snapshots, expected recovery after %d", status, node.snapshotCount, test.expectedSnapshots)
			}
			c.requireTerm(term)
		})
	}
}
