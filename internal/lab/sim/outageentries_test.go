package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// changeCooldown submits a parameter change, which ends the epoch.
func (s *simulation) changeCooldown() {
	change := &pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: &pb.Parameters{CooldownMs: 2 * s.operator.state.Log.Parameters.GetCooldownMs()}}}
	s.operator.submitChange(require.Value(s.operator.state.DraftChange("simulation", change)))
}

func TestLostObservationsDoNotEndAnOutage(t *testing.T) {
	t.Parallel()
	for faultName, startFault := range map[string]func(*lineageScenario, *judgeFailure) (end func()){
		"killed lineage": func(s *lineageScenario, _ *judgeFailure) func() {
			return applyFault(s.lineage, (*node).kill, (*node).start)
		},
		"failed judges": func(_ *lineageScenario, failure *judgeFailure) func() {
			failure.err = errModelDown
			return func() { failure.err = nil }
		},
	} {
		for eventName, loseObservations := range map[string]func(s *lineageScenario, running []*node){
			"restart of all": func(s *lineageScenario, running []*node) { applyFault(running, (*node).kill, (*node).start)() },
			"restart of all after 10 s": func(s *lineageScenario, running []*node) {
				defer applyFault(running, (*node).kill, (*node).start)()
				s.runFor(10 * time.Second)
			},
			"partition without a quorum": func(s *lineageScenario, running []*node) {
				defer s.partition(running[:len(running)/2])()
				s.runFor(10 * time.Second)
			},
			"epoch change": func(s *lineageScenario, _ []*node) {
				s.changeCooldown()
				s.runFor(2 * time.Duration(s.log.Parameters.GetDecisionDeadlineMs()) * time.Millisecond)
			},
		} {
			t.Run(faultName+"/"+eventName, func(t *testing.T) {
				runJudgeFailureScenario(t, func(s *lineageScenario, failure *judgeFailure, submit func() *request) {
					endFault, running := startFault(s, failure), s.nodes
					if failure.err == nil {
						running = s.listOthers(s.lineage)
					}
					submit().mayEscalate, s.allowsUndrained = true, true // Its failed calls start the probes.
					s.runFor(3 * time.Second)
					s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE)
					loseObservations(s, running)
					s.runFor(10 * time.Second)
					s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE)
					endFault()
					s.checkCommit(submit(), commitDeadline, "")
					s.runFor(2 * time.Second)
					s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE, pb.Outcome_OUTCOME_OUTAGE_ENDED)
				})
			})
		}
	}
}
