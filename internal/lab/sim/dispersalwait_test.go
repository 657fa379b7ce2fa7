package sim

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestRationaleSurvivesTheLossOfItsAuthorRightAfterTheVote(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		decision := s.decideOne()
		s.nodes[0].eraseDisk()
		s.nodes[0].eraseBucket()
		s.runFor(dispersalDeadline)
		s.checkRationales([]*verify.Decision{decision}, s.nodes[0], s.nodes[1:2])
	})
}

func TestVoteWaitsWhileItsRationaleCannotBeDispersed(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if len(listVotes(message.GetBallot())) > 0 {
				s.failf("a vote was sent before its rationale was durable")
			}
			return isRationaleMessage(message)
		}
		s.runFor(time.Second)
		submitted := s.submit(requestOptions{})
		s.runFor(time.Second)
		s.network.dropsMessage = nil
		if outcome := submitted.waitForOutcome(3 * time.Second); outcome != pb.Outcome_OUTCOME_COMMITTED {
			s.failf("the outcome is %v, expected a commit", outcome)
		}
	})
}

// The judges exceed their budgets, also after a restart has made validator 0 forget its own.
func TestVotesBeyondTheBudgetOmitTheirRationales(t *testing.T) {
	const proposalCount, textBytes = 700, 60 << 10
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4, retention: longRetention})
		for _, n := range s.nodes {
			n.hotBytes = 1 << 30
		}
		s.nodes[0].editConfig = func(_ *process, config *replica.Config) {
			judgeCase := config.Judge
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				judgeCase(judged, func(judgment judge.Judgment, err error) {
					text := make([]byte, 0, textBytes)
					for digest := sha256.Sum256(judged.ProposalID[:]); len(text) < textBytes; digest = sha256.Sum256(digest[:]) {
						text = hex.AppendEncode(text, digest[:])
					}
					done(judge.Judgment{Vote: judgment.Vote, Rationale: string(text)}, err)
				})
			}
		}
		s.startNodes()
		s.checkCommitResumes()
		s.nodes[3].kill() // Each commit needs the vote of validator 0.
		for range 2 {
			s.checkCommitResumes()
			s.checker.checkReplicas()
			firstIndex := len(s.checker.entries)
			s.submitAtRate(proposalCount/10, 10*time.Second, requestOptions{})
			if delay := s.checkCommitResumes(); delay > time.Second {
				s.failf("a commit took %v, expected at most 1s", delay)
			}
			s.runUntilAnswered()
			decisions, textCount := s.checker.entries[firstIndex:], 0
			requireNoError(s.checker.visitFullCertificates(decisions, 0, func(certificate *pb.Certificate) {
				textCount += len(require.Value(verify.ListRationales(certificate)))
			}))
			if textCount == 0 || textCount >= len(decisions) {
				s.failf("%d of %d decisions have a rationale, expected some but not all", textCount, len(decisions))
			}
			s.nodes[0].kill()
			s.nodes[0].start()
		}
	})
}

// The silent validators lead in a row, and are more than the spare checkers.
func TestSilentCheckersDelayVotesBriefly(t *testing.T) {
	const maxLatency = 1500 * time.Millisecond
	runScenario(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 22, byzantineCount: 2}, addRationales)
		leaders := s.listLeaders(len(s.nodes))
		s.runAfter(time.Second, func() { s.trackFault(s.blockLinks(leaders[:5], leaders[5:])) })
		if worst := slices.Max(s.measureLatencies(leaders[5:], 40*time.Millisecond, 3*time.Second)); worst > maxLatency {
			s.failf("the slowest decision took %v, expected at most %v", worst, maxLatency)
		}
	})
}
