package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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

func startWithLeaderTimeout(t *testing.T, leaderTimeout time.Duration) *cluster {
	c := newCluster(t, 16, 1)
	for _, node := range c.nodes {
		node.start()
		config := node.core.config
		config.LeaderTimeout = leaderTimeout
		node.core = New(config, node.executed)
	}
	c.requireProgress(time.Minute)
	return c
}

// The timeouts are the limits of genesis.Log.CheckLeaderTimeout.
func TestLargestLeaderTimeoutResumesWithinTenSeconds(t *testing.T) {
	for index, timeoutMs := range []time.Duration{1842, 1443, 1186, 1007, 900} {
		c := startWithLeaderTimeout(t, timeoutMs*time.Millisecond)
		c.stallLeaders(index + 1)
		c.requireProgress(10 * time.Second)
	}
}

func TestStoredLongLeaderTimeoutResumesWithinTenSeconds(t *testing.T) {
	c := startWithLeaderTimeout(t, 4*time.Second)
	honestTerm := c.getTerm() + 5
	c.stallLeaders(5)
	var violation error
	if c.runFor(10 * time.Second); c.getTerm() < honestTerm {
		violation = fmt.Errorf("the term is %d after 10 s, expected at least %d", c.getTerm(), honestTerm)
	}
	knownbug.ExpectFailure(t, "P24", violation)
}

func TestSlowRoundsWithinTheConfiguredTimeoutKeepTheLeader(t *testing.T) {
	c := startWithLeaderTimeout(t, 4*time.Second)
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
