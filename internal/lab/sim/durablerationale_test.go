package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Many verdicts arrive during the sync that precedes a ballot.
func TestEverySignedRationaleIsDurable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4})
		textCount, checkedCounts := 0, map[bool]int{}
		for _, n := range s.nodes {
			n.diskLatency, n.judgeLatency = 30*time.Millisecond, 100*time.Millisecond
			n.editConfig = func(_ *process, config *replica.Config) {
				judgeCase := config.Judge
				config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
					judgeCase(judged, func(judgment judge.Judgment, err error) {
						textCount++
						judgment.Rationale = fmt.Sprint("rationale ", textCount)
						done(judgment, err)
					})
				}
			}
		}
		s.startNodes()
		wasQueued := map[signing.Digest]bool{}
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			for _, digest := range listRationaleDigests(message.GetBallot()) {
				author := s.nodes[require.Value(ballot.Decode(message.GetBallot())).GetValidator()].process
				_, liveErr := author.store.GetRationale(digest) // A shared digest has no plain text.
				if !wasQueued[digest] || author.store.IsRationaleQueued(digest) {
					s.failf("%v sent a vote before its rationale was durable", author)
				}
				checkedCounts[liveErr == nil]++
			}
			if message.GetRationale().GetOffer() != nil {
				for _, n := range s.nodes {
					queue, _ := n.process.store.PeekRationales(math.MaxInt)
					for _, queued := range queue {
						wasQueued[queued.Digest] = true
					}
				}
			}
			return false
		}
		s.checkCommitResumes()
		stopLoad := s.startSteadyLoad(30 * time.Millisecond)
		s.runFor(2 * time.Second)
		stopLoad()
		if s.network.dropsMessage = nil; len(checkedCounts) < 2 {
			s.failf("the ballots had %d own and %d shared digests, expected both", checkedCounts[true], checkedCounts[false])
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
