package blockstream

import (
	"slices"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const testRegionRoundTrip = 80 * time.Millisecond

func isInLeadersRegion(validator int) bool { return validator%3 == 0 }

func (c *relayCluster) separateRegions() {
	c.relays[0].router.config.GetRoundTrip = func(peer int) time.Duration {
		if isInLeadersRegion(peer) {
			return 2 * testHopTime
		}
		return testRegionRoundTrip
	}
	c.rewriteMessage = func(sender, receiver int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration) {
		if sender%3 == receiver%3 {
			return message, 0
		}
		return message, testRegionRoundTrip / 2
	}
}

func TestRelaysOfTheLeadersRegionServeTheOthers(t *testing.T) {
	t.Parallel()
	c := newRelayCluster(t)
	c.separateRegions()
	c.leaderSendTime = 400 * time.Microsecond
	directTime := c.runRound()
	for !c.relays[0].router.hasCompared || !c.getNextRound().hasRelays() {
		if c.runRound(); c.round > 100 {
			t.Fatal("the leader uses no relays, although its link is slow")
		}
	}
	if relays := c.getNextRound().relays; slices.ContainsFunc(relays, func(r int) bool { return !isInLeadersRegion(r) }) {
		t.Errorf("the relays are %v, expected multiples of 3", relays)
	}
	maxTime := testRegionRoundTrip + (directTime-testRegionRoundTrip)/3
	if quorumTime := c.runRound(); quorumTime > maxTime {
		t.Errorf("a quorum takes %v with and %v without relays, expected at most %v", quorumTime, directTime, maxTime)
	}
}

func TestLeaderSendsFirstToTheRegionsThatAQuorumNeeds(t *testing.T) {
	t.Parallel()
	c := newRelayCluster(t)
	c.separateRegions()
	router := &c.relays[0].router
	router.config.SendsDirectly = true
	router.config.SetBroadcastOrder = func(peers []int) { c.broadcastOrder = peers }
	for range 2 * averagedRoundCount {
		c.runRound()
	}
	if index := slices.IndexFunc(c.broadcastOrder, isInLeadersRegion); index != 2*testValidatorCount/3 {
		t.Errorf("the order is %v, expected the multiples of 3 last", c.broadcastOrder)
	}
}

func TestRelaysTakeOverSoonAfterTheStartOfATerm(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		partBytes     int
		expectedRound uint64
	}{
		"a slow link":  {8 << 10, firstRoutedRound + 2*comparedProbeCount},
		"large blocks": {linkBoundBytes / testValidatorCount / 2, firstLinkBoundRound},
	} {
		c := newRelayCluster(t)
		c.partBytes = test.partBytes
		for next := c.getNextRound(); !next.hasRelays() || next.isProbe; next = c.getNextRound() {
			if c.runRound(); c.round > test.expectedRound {
				t.Fatalf("%s: the leader does not prefer relays in round %d", name, c.round)
			}
		}
	}
}

func TestLargeBlockAfterSmallOnesIsNotSentAgain(t *testing.T) {
	t.Parallel()
	const partBytes, bytesPerSecond = 512 << 10, 150_000_000
	c := startRelayCluster(t)
	c.partBytes, c.leaderSendTime = partBytes, partBytes*time.Second/bytesPerSecond
	expectedCount := 2 * len(c.getNextRound().relays)
	if quorumTime := c.runRound(); quorumTime <= minResendTimeout || c.sentCounts[0] != expectedCount {
		t.Errorf("the leader sent %d messages in %v, expected %d in more than %v",
			c.sentCounts[0], quorumTime, expectedCount, minResendTimeout)
	}
}
