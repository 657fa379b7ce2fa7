package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestSignedRationalesSurviveCrashesOfTheirAuthor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithFastJudge()
		author, checkedCount := s.nodes[0], 0
		// A vote follows its rationale by several rounds, so few precede the first six crashes. The others come later.
		for crashIndex := range 12 {
			firstIndex, stopLoad := len(s.checker.entries), s.startSteadyLoad(2*time.Millisecond)
			s.runFor(author.judgeLatency + 100*time.Millisecond + time.Duration(max(crashIndex-5, 0))*20*time.Millisecond)
			author.cutPower()
			stopLoad()
			s.runFor(time.Second)
			author.start()
			s.runUntilAnswered()
			s.runFor(3 * time.Second)
			for _, decision := range s.checker.entries[firstIndex:] {
				if endorsers, _ := validatorset.Decode(decision.Entry.GetDecision().GetVotes().GetEndorsedBy(), s.committee.validatorCount); !endorsers.Contains(0) {
					continue
				}
				checkedCount++
				if err := s.nodes[1].findRationale(decision, 0); err != nil {
					s.failf("the rationale of entry %d is lost: %v", decision.Index, err)
				}
			}
		}
		if checkedCount == 0 {
			s.failf("%v has endorsed no entry", author)
		}
	})
}
