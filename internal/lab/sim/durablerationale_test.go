package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Many verdicts and pushes arrive during the sync that precedes a ballot.
func TestEverySignedRationaleIsDurable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.durabilityCheckRate = 0.5 // That checks each acknowledgement of a batch.
		s.createCluster(committee{validatorCount: 4})
		applyFault(s.nodes, func(n *node) { n.diskLatency, n.judgeLatency = 30*time.Millisecond, 100*time.Millisecond }, nil)
		s.startNodes()
		checkedCounts := map[bool]int{}
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			digests := listRationaleDigests(message.GetBallot())
			if len(digests) == 0 {
				return false
			}
			author, isShared := s.nodes[ballot.PeekValidator(message.GetBallot())].process, map[signing.Digest]bool{}
			store, _ := s.checker.recoverDurableState(author)
			for _, record := range store.ListCastVotes() {
				if len(record.GetSharedDigest()) > 0 {
					isShared[signing.Digest(record.GetSharedDigest())] = true
				} else {
					isShared[signing.Digest(record.GetVotes()[0].GetVote().GetRationaleDigest())] = false
				}
			}
			for _, digest := range digests {
				if _, isStored := isShared[digest]; !isStored {
					s.failf("%v sent a vote before its rationale was synced", author)
				}
				checkedCounts[isShared[digest]]++
			}
			return false
		}
		s.checkCommitResumes()
		stopLoad := s.startSteadyLoad(30 * time.Millisecond)
		s.runFor(2 * time.Second)
		stopLoad()
		if s.network.dropsMessage = nil; len(checkedCounts) < 2 {
			s.failf("the ballots had %d own and %d shared digests, expected both", checkedCounts[false], checkedCounts[true])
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
