package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// Many verdicts and pushes arrive during the sync that precedes a ballot. The final checks read all texts.
func TestEverySignedRationaleIsDurable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.durabilityCheckRate = 0.5 // That checks each acknowledgement of a batch.
		s.createCluster(committee{validatorCount: 4})
		applyFault(s.nodes, func(n *node) { n.diskLatency, n.judgeLatency = 30*time.Millisecond, 100*time.Millisecond }, nil)
		s.startNodes()
		rejectionCount := 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if message.GetBallot() == nil {
				return false
			}
			var reader ballot.Reader
			body := require.Value(ballot.Decode(message.GetBallot()))
			for _, record := range require.Value(reader.Read(body.GetStatements())) {
				digest, author := reader.GetRationaleDigest(&record), s.nodes[body.GetValidator()].process
				if record.Verdict != pb.Verdict_VERDICT_REJECT {
					continue
				}
				store, _ := s.checker.recoverDurableState(author)
				if _, err := store.GetRationale(signing.Digest(digest)); err != nil {
					s.failf("%v sent a rejection before its rationale was synced: %v", author, err)
				}
				rejectionCount++
			}
			return false
		}
		s.checkCommitResumes()
		stopLoad := s.startSteadyLoad(30 * time.Millisecond)
		s.submitAtRate(10, 2*time.Second, requestOptions{Options: workload.Options{Kind: workload.Harmful}})
		stopLoad()
		hasSharedDigest := func(decision *verify.Decision) bool { return len(s.listSharedRationaleDigests(decision, 0)) > 0 }
		if s.network.dropsMessage = nil; rejectionCount == 0 || !slices.ContainsFunc(s.checker.entries, hasSharedDigest) {
			s.failf("the ballots had %d rejections, expected some and a shared digest", rejectionCount)
		}
	})
}

func listRationaleDigests(signed *pb.SignedBallot) (digests []signing.Digest) {
	if signed == nil {
		return nil
	}
	var reader ballot.Reader
	for _, record := range require.Value(reader.Read(require.Value(ballot.Decode(signed)).GetStatements())) {
		if digest := reader.GetRationaleDigest(&record); len(digest) > 0 {
			digests = append(digests, signing.Digest(digest))
		}
	}
	return digests
}
