package blockstream

import (
	"slices"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestLeaderSendsLastToSlowAndAbsentVoters(t *testing.T) {
	t.Parallel()
	c := newRelayCluster(t)
	c.leaderSendTime = 200 * time.Microsecond
	router := &c.relays[0].router
	router.config.SendsDirectly = true
	router.config.SetBroadcastOrder = func(peers []int) { c.broadcastOrder = peers }
	var slow, absent validatorset.Set
	c.rewriteMessage = func(sender, _ int, message *pb.PeerMessage) (*pb.PeerMessage, time.Duration) {
		switch {
		case absent.Contains(sender):
			return nil, 0
		case slow.Contains(sender):
			return message, 15 * time.Millisecond
		}
		return message, 0
	}
	healthyTime := c.runRound()
	for _, firstPeer := range []int{1, 30} { // The first ones recover, and others become slow.
		slow = validatorset.NewRange(firstPeer + 10).Subtract(validatorset.NewRange(firstPeer))
		absent = validatorset.NewRange(firstPeer + 20).Subtract(validatorset.NewRange(firstPeer + 10))
		if quorumTime := c.runRound(); quorumTime <= healthyTime {
			t.Fatalf("a quorum takes %v in the outdated order, expected more than %v", quorumTime, healthyTime)
		}
		for range 8 * averagedRoundCount {
			c.runRound()
		}
		if quorumTime := c.runRound(); quorumTime > healthyTime {
			t.Errorf("a quorum takes %v in the order %v, expected %v", quorumTime, c.broadcastOrder, healthyTime)
		}
		if peers := slices.Compact(slices.Sorted(slices.Values(c.broadcastOrder))); len(peers) != testValidatorCount {
			t.Errorf("the order is %v, expected each validator once", c.broadcastOrder)
		}
	}
}
