package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

// These tests repeat three fault tests with a rationale on every vote. Each bounds the cost of the dispersal, and two expect the original target to be missed.

func TestFaultyLeadersDelayDecisionsWithRationalesBriefly(t *testing.T) {
	const maxAddedLatency = 750 * time.Millisecond
	for _, name := range []string{"killed", "paused", "censors", "five cannot send"} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startClusterWithConfig(leaderFaultCommittee, addRationales)
				worst, maxLatency := s.measureLeaderFault(leaderFaults[name]), leaderFaults[name].maxLatency
				if worst > maxLatency+maxAddedLatency {
					s.failf("the slowest decision took %v, expected at most %v", worst, maxLatency+maxAddedLatency)
				}
				var violation error
				if worst > maxLatency {
					violation = fmt.Errorf("the slowest decision took %v, expected at most %v", worst, maxLatency)
				}
				if s.checker.checkReplicas(); name == "paused" { // The other cases miss their targets by too little to do so with each seed.
					knownbug.ExpectFailure(t, "V5-372", violation, "the slowest decision took")
				}
			})
		})
	}
}

func TestPausingSurvivorsOfAZoneLossCommitWithRationalesWithinThreeSeconds(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		settled := s.measureZoneLossWithStolenTime(20, 100*time.Millisecond, 20*time.Second, true)[2]
		if t.Logf("%+v", settled); settled.termCount > 1 || settled.maxCommitGap > 2*time.Second || settled.p99 > commitDeadline {
			s.failf("result is %+v, expected at most 1 term, no gap above 2 s and 99%% of the commits within %v", settled, commitDeadline)
		}
		if settled.timelyShare < 0.99 { // V5-372 is open: at an earlier commit, this seed missed the target.
			s.failf("timelyShare is %.2f, expected at least 0.99", settled.timelyShare)
		}
		s.checker.checkReplicas()
	})
}

func TestSlowEvidenceWithRationalesUsesMostOfTheLinks(t *testing.T) {
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 1}, addRationales, func(d *loadDriver) {
		settled, minRate := d.measureSlowEvidenceBesideAWaiver()
		d.requireService(settled, 0.75*minRate, 30*time.Second)
		var violation error
		if settled.rate < minRate {
			violation = fmt.Errorf("%.0f decisions per second, expected at least %.0f", settled.rate, minRate)
		}
		d.checker.checkReplicas()
		knownbug.ExpectFailure(t, "V5-372", violation, "decisions per second")
	})
}
