package sim

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestSignedRationalesSurviveCrashesOfTheirAuthor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		author, checkedCount := s.nodes[0], 0
		for range 6 {
			firstIndex, stopLoad := len(s.checker.entries), s.startSteadyLoad(2*time.Millisecond)
			s.runFor(author.judgeLatency + 100*time.Millisecond)
			author.cutPower()
			stopLoad()
			s.runFor(time.Second)
			author.start()
			s.runUntilAnswered()
			for _, decision := range s.checker.entries[firstIndex:] {
				if endorsers, _ := validatorset.Decode(decision.Entry.GetDecision().GetVotes().GetEndorsedBy(), s.committee.validatorCount); !endorsers.Contains(0) {
					continue
				}
				checkedCount++
				if _, err := author.process.store.GetRationale(sha256.Sum256([]byte(formatRationale(0, decision.ProposalID)))); err != nil && !author.hasArchivedRationale(decision, 0) {
					s.failf("the rationale of entry %d is lost: %v", decision.Index, err)
				}
			}
			s.runFor(3 * time.Second)
		}
		if checkedCount == 0 {
			s.failf("%v has endorsed no entry", author)
		}
	})
}
