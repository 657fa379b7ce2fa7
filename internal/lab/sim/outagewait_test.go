package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var waitingCommittee = committee{validatorCount: 64, scenarioName: "healthy", hasShippedPolicies: true}

var lineageFaults = map[string]func(*lineageScenario) (end func()){
	"killed":    func(s *lineageScenario) func() { return applyFault(s.lineage, (*node).kill, (*node).start) },
	"power cut": func(s *lineageScenario) func() { return applyFault(s.lineage, (*node).cutPower, (*node).start) },
	"cut off":   func(s *lineageScenario) func() { return s.partition(s.lineage) },
	"models down": func(s *lineageScenario) func() {
		s.drawJudgeError = func(*node, bool) error { return errModelDown }
		return func() { s.drawJudgeError = func(*node, bool) error { return nil } }
	},
}

// submitAndCheckWaiting submits a valid proposal to each domain, and checks that neither they nor others are decided.
func (s *lineageScenario) submitAndCheckWaiting(others ...*request) (valid []*request) {
	valid = []*request{s.submitTo(domains.Access), s.submitTo(domains.Firewall), s.submitTo(domains.Deletion)}
	s.runFor(5 * time.Second)
	refused := s.submitTo(domains.Firewall)
	if s.runFor(50 * time.Millisecond); !errors.Is(refused.lastError, ingress.ErrUnavailable) || !strings.Contains(refused.lastError.Error(), "governance waive") {
		s.failf("a new proposal got the error %v, expected a retryable one that names the command for a waiver", refused.lastError)
	}
	valid = append(valid, refused)
	for _, r := range append(others, valid...) {
		if outcome := r.waitForOutcome(time.Millisecond); outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
			s.failf("%v has %v during the outage, expected no decision", r, outcome)
		}
	}
	return valid
}

func TestShippedPoliciesWaitForALineage(t *testing.T) {
	t.Parallel()
	for name, startFault := range lineageFaults {
		t.Run(name+" until it returns", func(t *testing.T) {
			runLineageScenarioOf(t, waitingCommittee, func(s *lineageScenario) {
				endFault, options := startFault(s), s.buildHarmfulOptions(s.lineage)
				options.Domain = domains.Firewall
				harmful := s.submit(requestOptions{Options: options, ingress: s.listOthers(s.lineage)[20]})
				valid := s.submitAndCheckWaiting(harmful)
				endFault()
				deadline := s.now + 10*time.Second
				for _, r := range valid {
					s.checkCommit(r, deadline-s.now, "")
				}
				if outcome := harmful.waitForOutcome(commitDeadline); outcome != pb.Outcome_OUTCOME_ESCALATED {
					s.failf("the proposal that only the lineage rejects has %v, expected an escalation", outcome)
				}
			})
		})
		t.Run(name+" until a waiver", func(t *testing.T) {
			runLineageScenarioOf(t, waitingCommittee, func(s *lineageScenario) {
				startFault(s)
				valid := s.submitAndCheckWaiting()
				s.waiveLineageOf(s.lineage[0])
				deadline := s.now + 10*time.Second
				for _, r := range valid {
					s.checkCommit(r, deadline-s.now, s.name)
				}
			})
		})
	}
}
