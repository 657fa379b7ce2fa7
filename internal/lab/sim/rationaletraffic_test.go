package sim

import (
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSlowRoundsCauseNoFurtherCopiesOfRationales(t *testing.T) {
	const byzantineCount = 2
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 16, byzantineCount: byzantineCount})
		for _, n := range s.nodes {
			n.editConfig = addRationales
		}
		s.startNodes()
		s.runFor(time.Second)
		applyFault(s.nodes, func(n *node) { n.drawSyncTime = func() time.Duration { return 500 * time.Millisecond } }, nil)
		roots, copyCount, pollCount := map[string]bool{}, 0, 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if offer := message.GetRationale().GetOffer(); len(offer.GetPacked()) > 0 {
				roots[string(offer.GetBundle().GetEncoding().GetShardRoot())] = true
				copyCount++
			} else if offer != nil && offer.GetShard() == nil {
				pollCount++
			}
			return false
		}
		s.submitAtRate(4, 12*time.Second, requestOptions{})
		s.runUntilAnswered()
		if len(roots) < 2*len(s.nodes) || copyCount != 2*byzantineCount*len(roots) || pollCount > 0 {
			s.failf("%d bundles took %d copies and %d polls, expected two bundles per validator, %d copies each and no poll", len(roots), copyCount, pollCount, 2*byzantineCount)
		}
	})
}
