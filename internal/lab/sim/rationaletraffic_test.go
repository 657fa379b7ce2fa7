package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSlowRoundsCauseNoFurtherCopiesOfRationales(t *testing.T) {
	const byzantineCount = 2
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: byzantineCount})
		s.runFor(time.Second)
		applyFault(
			s.nodes,
			func(n *node) { n.drawSyncTime = func() time.Duration { return 500 * time.Millisecond } },
			nil,
		)
		firstHeight, copyCount, shardCount, batchCount := len(s.checker.finalizedIDs), 0, 0, 0
		roots := map[string]bool{}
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
		s.runFor(5 * time.Second)
		for _, id := range s.checker.finalizedIDs[firstHeight:] {
			for _, announced := range ledger.DecodeBatch(s.checker.blocks[id].GetPayload()).Rationales {
				if batchCount++; announced.Signed != (ballot.HeightRange{}) {
					s.failf("validator %d has dispersed copies of its texts", announced.Author)
				}
			}
		}
		expectedCopyCount := 2 * byzantineCount * len(roots)
		expectedShardCount := (len(s.nodes) - 1 - 2*byzantineCount) * len(roots)
		if len(roots) < 2*len(s.nodes) || batchCount < len(roots) || copyCount != expectedCopyCount || shardCount != expectedShardCount {
			s.failf(
				"%d batches took %d copies and %d shards, expected two batches per validator, %d copies and %d shards",
				len(roots),
				copyCount,
				shardCount,
				expectedCopyCount,
				expectedShardCount,
			)
		}
		if slices.ContainsFunc(s.listSignedTexts(s.checker.entries[1:]...), signedText.isInline) {
			s.failf("a text is inline, expected all in batches")
		}
	})
}
