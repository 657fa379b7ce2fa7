package consensus

import (
	"container/heap"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	testBlockInterval    = 20 * time.Millisecond
	testLeaderTimeout    = 700 * time.Millisecond
	testSnapshotInterval = 64
)

// stateWithoutVotes is that of a present safety file. Unlike a new one, it causes no wait for absent founders.
var stateWithoutVotes = &pb.SafetyState{VotedView: view{}.encode()}

// newTestCommittee returns a committee with hash signatures. Validator i leads the terms that equal i modulo validatorCount.
func newTestCommittee(validatorCount int) (*signing.Committee, []signing.Signer, []int) {
	committee := &signing.Committee{Scope: signing.Scope{LogID: signing.Hash("test-log"), Epoch: 1}, Verifier: signingtest.Verifier{}}
	var signers []signing.Signer
	var leaders []int
	for index := range validatorCount {
		key := fmt.Appendf(nil, "%0*d", ed25519.PublicKeySize, index)
		committee.Keys = append(committee.Keys, &signing.PublicKey{Bytes: key})
		signers, leaders = append(signers, signingtest.Signer(key)), append(leaders, index)
	}
	return committee, signers, leaders
}

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// cluster simulates replicas, their disks and the network from one seed.
type cluster struct {
	t              testing.TB
	random         *rand.Rand
	committee      *signing.Committee
	signers        []signing.Signer
	leaders        []int
	byzantineCount int
	// nodes starts with one node per validator. Twins follow.
	nodes   []*simulatedNode
	checker *checker

	now        time.Duration
	events     eventQueue
	eventCount int

	maxNetworkDelay time.Duration
	maxSyncDelay    time.Duration
	minSyncDelay    time.Duration
	lossRate        float64
	duplicationRate float64
	// isBlocked, if set, drops messages.
	isBlocked     func(from, to *simulatedNode, message *pb.ConsensusMessage) bool
	hasWork       bool
	lacksDeciders func(validatorset.Set) bool
	isCongested   bool
	// lookaheadTime is the time from a proposal to HandleLookahead, or 0 if leaders have no lookahead.
	lookaheadTime time.Duration
	payloadBytes  int
	messageCount  int
}

func newCluster(t testing.TB, validatorCount int, seed uint64) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)),
		maxNetworkDelay: 2 * time.Millisecond, maxSyncDelay: 8 * time.Millisecond, hasWork: true,
	}
	c.committee, c.signers, c.leaders = newTestCommittee(validatorCount)
	c.checker = newChecker(c)
	for validator := range validatorCount {
		c.addNode(validator)
	}
	return c
}

// startStableCluster returns a cluster in which every replica has received certified checkpoints.
func startStableCluster(t testing.TB, validatorCount int) *cluster {
	c := newCluster(t, validatorCount, 1)
	c.startAll()
	c.requireProgress(10 * time.Second)
	c.runFor(time.Second)
	return c
}

func (c *cluster) addNode(validator int) *simulatedNode {
	node := &simulatedNode{cluster: c, validator: validator, disk: simulatedDisk{safetyFile: stateWithoutVotes}}
	c.nodes = append(c.nodes, node)
	return node
}

func (c *cluster) startAll() {
	for _, node := range c.nodes {
		node.start()
	}
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

func (c *cluster) schedule(at time.Duration, run func()) {
	c.eventCount++
	heap.Push(&c.events, event{at: at, sequence: c.eventCount, run: run})
}

// runUntil runs events until isDone returns true or timeout has passed, and returns the last result of isDone.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	end := c.now + timeout
	for !isDone() {
		if len(c.events) == 0 || c.events[0].at > end {
			c.now = end
			return false
		}
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.run()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

// requireProgress fails unless each running honest node gets, within timeout, a certified checkpoint that covers
// a block proposed after the call. It returns the time that this took.
func (c *cluster) requireProgress(timeout time.Duration) time.Duration {
	c.t.Helper()
	start := c.now
	isBehind := func(node *simulatedNode) bool {
		return node.core != nil && node.isHonest() && node.certifiedProposalAt <= start
	}
	if !c.runUntil(timeout, func() bool { return !slices.ContainsFunc(c.nodes, isBehind) }) {
		for _, node := range c.nodes {
			if node.core != nil {
				c.t.Logf("validator %d: honest %t, %+v, highest %v, abandoned %t", node.validator, node.isHonest(),
					node.core.GetStatus(), node.core.highest.getView(), node.core.isTermAbandoned())
			}
		}
		c.t.Fatalf("a replica has no new certified checkpoint %v after time %v", timeout, start)
	}
	return c.now - start
}

// getTerm returns the highest term of a running node.
func (c *cluster) getTerm() uint64 {
	var term uint64
	for _, node := range c.nodes {
		if node.core != nil {
			term = max(term, node.core.GetStatus().Term)
		}
	}
	return term
}

// getFutureLeader returns the node that leads termOffset terms after the current one.
func (c *cluster) getFutureLeader(termOffset int) *simulatedNode {
	return c.nodes[c.leaders[(int(c.getTerm())+termOffset)%len(c.leaders)]]
}

func (c *cluster) requireTerm(expected uint64) {
	c.t.Helper()
	if term := c.getTerm(); term != expected {
		c.t.Fatalf("term is %d, expected %d", term, expected)
	}
}

// partition separates the validators in side from the others.
func (c *cluster) partition(side validatorset.Set) {
	c.isBlocked = func(from, to *simulatedNode, _ *pb.ConsensusMessage) bool {
		return side.Contains(from.validator) != side.Contains(to.validator)
	}
}

// transmit sends a message to each node of a validator.
func (c *cluster) transmit(from *simulatedNode, validator int, message *pb.ConsensusMessage) {
	if validator == from.validator {
		c.t.Fatalf("validator %d sent %v to itself", validator, message)
	}
	c.messageCount++
	c.deliver(from, c.nodes[validator], message)
	for _, twin := range c.nodes[c.committee.GetSize():] {
		if twin.validator == validator {
			c.deliver(from, twin, message)
		}
	}
}

func (c *cluster) deliver(from, to *simulatedNode, message *pb.ConsensusMessage) {
	if c.isBlocked != nil && c.isBlocked(from, to, message) || c.random.Float64() < c.lossRate {
		return
	}
	for isDue := true; isDue; isDue = c.random.Float64() < c.duplicationRate {
		c.schedule(c.now+to.receiveDelay+c.drawDuration(c.maxNetworkDelay), func() { to.receive(from.validator, message) })
	}
}
