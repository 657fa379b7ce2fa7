package sim

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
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

func TestVoteCountsOnlyWithADurableRationale(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		s.network.dropsMessage = isRationalePush
		s.runFor(time.Second)
		submitted := s.submit(requestOptions{})
		if s.runFor(time.Second); submitted.receipt != nil {
			s.failf("a vote counted before its rationale was durable")
		}
		s.network.dropsMessage = nil
		if outcome := submitted.waitForOutcome(3 * time.Second); outcome != pb.Outcome_OUTCOME_COMMITTED {
			s.failf("the outcome is %v, expected a commit", outcome)
		}
	})
}

// The judge of validator 0 exceeds its budget, also after a restart.
func TestVotesBeyondTheBudgetHaveTruncatedRationales(t *testing.T) {
	const proposalCount, textBytes = 700, 60 << 10
	runWithoutHeal(t, func(s *simulation) {
		s.allowsTruncatedTexts = true
		s.createCluster(committee{validatorCount: 4, retention: longRetention})
		for _, n := range s.nodes {
			n.hotBytes = 1 << 30
		}
		s.nodes[0].editConfig = replaceRationales(func(proposalID signing.Digest) string {
			text := make([]byte, 0, textBytes)
			for digest := sha256.Sum256(proposalID[:]); len(text) < textBytes; digest = sha256.Sum256(digest[:]) {
				text = hex.AppendEncode(text, digest[:])
			}
			return string(text)
		})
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
			fullCount, truncatedCount := 0, 0
			for _, content := range s.checkRationalesAreReadable(s.checker.entries[firstIndex:]...) {
				if bytes.HasSuffix(content, []byte(rationale.TruncationMarker)) {
					truncatedCount++
				} else if len(content) == textBytes {
					fullCount++
				}
			}
			if fullCount == 0 || truncatedCount == 0 || fullCount+truncatedCount < len(s.checker.entries[firstIndex:]) {
				s.failf("%d texts are complete and %d truncated, expected some of both and one per decision", fullCount, truncatedCount)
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
		s.startCluster(committee{validatorCount: 22, byzantineCount: 2})
		leaders := s.listLeaders(len(s.nodes))
		s.runAfter(time.Second, func() { s.trackFault(s.blockLinks(leaders[:5], leaders[5:])) })
		if worst := slices.Max(s.measureLatencies(leaders[5:], 40*time.Millisecond, 3*time.Second)); worst > maxLatency {
			s.failf("the slowest decision took %v, expected at most %v", worst, maxLatency)
		}
	})
}
