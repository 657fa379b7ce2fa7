package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestLostPushOfALargeBundleIsPulledLateOnlyOverABusyLink(t *testing.T) {
	t.Parallel()
	for name, isBusy := range map[string]bool{"idle": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 4})
				for _, n := range s.nodes {
					n.editConfig = func(_ *process, config *replica.Config) { config.IsReceivingBulk = func() bool { return isBusy } }
				}
				s.startUntilCommit()
				s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetEvidence().GetPushBatch() != nil }
				source, content := s.generateCase(workload.Options{}), make([]byte, 1<<20)
				require.Value(rand.NewChaCha8([32]byte{}).Read(content))
				source.Bundle = require.Value(bundle.New(append(source.Bundle.ListItems(), bundle.Item{Name: "large.bin", Kind: "tool-output", Content: content})))
				submittedAt, r := s.now, s.submitCase(source, requestOptions{hedgeDelay: time.Minute}, s.buildTimedKey("large"))
				if s.runUntilAnswered(); (r.decidedAt-submittedAt > time.Second) != isBusy {
					s.failf("the decision took %v, expected more than 1 s only if isBusy", r.decidedAt-submittedAt)
				}
			})
		})
	}
}
