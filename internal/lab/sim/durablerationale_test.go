package sim

import (
	"crypto/sha256"
	"fmt"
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
		authors, checkedCount := map[signing.Digest]*process{}, 0
		for _, n := range s.nodes {
			n.diskLatency, n.judgeLatency = 30*time.Millisecond, 100*time.Millisecond
			n.editConfig = func(p *process, config *replica.Config) {
				judgeCase := config.Judge
				config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
					judgeCase(judged, func(judgment judge.Judgment, err error) {
						judgment.Rationale = fmt.Sprint("rationale ", len(authors))
						authors[sha256.Sum256([]byte(judgment.Rationale))] = p
						done(judgment, err)
					})
				}
			}
		}
		s.startNodes()
		s.checkCommitResumes()
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			for _, digest := range listRationaleDigests(message.GetBallot()) {
				store, _ := s.checker.recoverDurableState(authors[digest])
				if _, err := store.GetRationale(digest); err != nil {
					s.failf("%v sent a vote before its rationale was durable: %v", authors[digest], err)
				}
				checkedCount++
			}
			return false
		}
		stopLoad := s.startSteadyLoad(30 * time.Millisecond)
		s.runFor(time.Second)
		stopLoad()
		if s.network.dropsMessage = nil; checkedCount == 0 {
			s.failf("no ballot had a rationale digest")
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
