package sim

import (
	"slices"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSlowRoundsCauseNoFurtherCopiesOfRationales(t *testing.T) {
	const byzantineCount = 2
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 16, byzantineCount: byzantineCount})
		s.startNodes()
		s.checkCommitResumes()
		s.runFor(time.Second)
		applyFault(s.nodes, func(n *node) { n.drawSyncTime = func() time.Duration { return 500 * time.Millisecond } }, nil)
		roots, copyCount, shardCount := map[string]bool{}, 0, 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if push := message.GetRationale().GetPush(); len(push.GetPacked()) > 0 {
				roots[string(push.GetEncoding().GetShardRoot())] = true
				copyCount++
			} else if push != nil {
				shardCount++
			}
			return false
		}
		s.submitAtRate(4, 12*time.Second, requestOptions{})
		s.runUntilAnswered()
		expectedShardCount := (len(s.nodes) - 1 - 2*byzantineCount) * len(roots)
		if len(roots) < 2*len(s.nodes) || copyCount != 2*byzantineCount*len(roots) || shardCount != expectedShardCount {
			s.failf("%d bundles took %d copies and %d shards, expected two bundles per validator, %d copies each and %d shards",
				len(roots), copyCount, shardCount, 2*byzantineCount, expectedShardCount)
		}
		if slices.ContainsFunc(s.listSignedTexts(s.checker.entries[1:]...), signedText.isInline) {
			s.failf("a text is inline, expected all in batches")
		}
	})
}
