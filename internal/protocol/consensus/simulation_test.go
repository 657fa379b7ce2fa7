package consensus

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 120, "number of seeds of TestRandomFaults")
)

// maxByzantineCount is the number of faulty leaders in a row that the 10 s promise covers.
const maxByzantineCount = 5

func TestRandomFaults(t *testing.T) {
	require.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	for seed := range uint64(8) {
		first, second := runRandomFaults(t, seed), runRandomFaults(t, seed)
		if first.checker.trace != second.checker.trace || first.eventCount != second.eventCount {
			t.Errorf("seed %d gave different traces, with %d and %d events", seed, first.eventCount, second.eventCount)
		}
	}
}

// runRandomFaults injects faults, heals the cluster, and requires progress within 10 s.
func runRandomFaults(t *testing.T, seed uint64) *cluster {
	validatorCounts := []int{4, 7, 4, 1, 4, 2, 3, 5, 4, 6, 7, 10, 16}
	validatorCount := validatorCounts[seed%uint64(len(validatorCounts))]
	if seed%200 == 199 {
		validatorCount = 64
	}
	c := newCluster(t, validatorCount, seed)
	c.lookaheadTime = time.Duration(seed%3) * 4 * time.Millisecond
	replaceable := assignFaultyValidators(c)
	backups := make([]simulatedDisk, len(replaceable))
	for _, node := range c.nodes {
		c.schedule(c.drawDuration(300*time.Millisecond), node.start)
	}
	for range 30 {
		c.runFor(c.drawDuration(time.Second) >> c.random.IntN(4))
		injectFault(c)
		if len(replaceable) > 0 && c.random.IntN(3) == 0 {
			index := c.random.IntN(len(replaceable))
			node, backup := replaceable[index], backups[index]
			backups[index] = node.disk.copySynced()
			node.crash()
			if node.disk = backup; c.random.IntN(2) == 0 {
				node.disk = simulatedDisk{}
			}
			node.start()
		}
	}
	c.healFaults()
	c.requireProgress(10 * time.Second)
	return c
}

func (c *cluster) healFaults() {
	c.isBlocked, c.lossRate, c.maxNetworkDelay, c.maxSyncDelay = nil, 0, 5*time.Millisecond, 20*time.Millisecond
	c.startAll()
	for _, node := range c.nodes {
		node.pausedUntil = 0
	}
}

// assignFaultyValidators divides t consecutive leaders into adversaries and honest nodes whose disks may be replaced.
func assignFaultyValidators(c *cluster) (replaceable []*simulatedNode) {
	validatorCount := c.committee.GetSize()
	first := c.random.IntN(min(validatorCount, 4))
	for offset := range c.committee.GetFaultTolerance() {
		node := c.nodes[(first+offset)%validatorCount]
		switch kind := c.random.IntN(3); {
		case kind == 0 || offset >= maxByzantineCount:
			replaceable = append(replaceable, node)
		case kind == 1:
			node.adversary = twinAdversary
		default:
			node.adversary = allAdversaries[c.random.IntN(len(allAdversaries))]
		}
		if node.adversary == twinAdversary {
			c.addNode(node.validator).adversary = twinAdversary
		}
	}
	return replaceable
}

func injectFault(c *cluster) {
	node := c.nodes[c.random.IntN(len(c.nodes))]
	if c.random.IntN(3) == 0 {
		node = c.getFutureLeader(0)
	}
	switch c.random.IntN(12) {
	case 0:
		node.crash()
	case 1:
		node.kill()
		c.schedule(c.now+c.drawDuration(500*time.Millisecond), node.start)
	case 2:
		for _, target := range c.nodes {
			target.crash()
			c.schedule(c.now+c.drawDuration(200*time.Millisecond), target.start)
		}
	case 3:
		node.pausedUntil = c.now + c.drawDuration(1500*time.Millisecond)
	case 4, 5, 6:
		drawPartition(c)
	case 7:
		c.lossRate, c.duplicationRate = c.random.Float64()*0.3, c.random.Float64()*0.2
		c.maxNetworkDelay, c.maxSyncDelay = 400*time.Millisecond>>c.random.IntN(8), 200*time.Millisecond>>c.random.IntN(6)
	case 8:
		c.hasWork = !c.hasWork
		for _, suspicious := range c.nodes {
			suspicious.runAt(c.now+c.drawDuration(50*time.Millisecond), func() { suspicious.core.SuspectLeader(c.now) })
		}
	default:
		c.isBlocked, c.lossRate = nil, 0
		c.startAll()
	}
}

// drawPartition splits the nodes in two, in one direction or both, and for all messages or only those that carry blocks.
func drawPartition(c *cluster) {
	isOnFirstSide := map[*simulatedNode]bool{}
	for _, node := range c.nodes {
		isOnFirstSide[node] = c.random.IntN(3) == 0
	}
	isOneWay, sparesControlMessages := c.random.IntN(3) == 0, c.random.IntN(3) == 0
	c.isBlocked = func(from, to *simulatedNode, message *pb.ConsensusMessage) bool {
		if sparesControlMessages && message.GetProposal() == nil && message.GetBlockResponse() == nil {
			return false
		}
		return isOnFirstSide[from] != isOnFirstSide[to] && (!isOneWay || isOnFirstSide[from])
	}
}
