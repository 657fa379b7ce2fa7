package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// waiveLineageOf submits the operators' waiver for an hour. Without waivedDomains it covers all domains.
func (s *simulation) waiveLineageOf(member *node, waivedDomains ...string) {
	waiver := &pb.Waiver{Lineage: s.log.Validators[member.validator].GetLineage(), Domains: waivedDomains, ExpiresAtMs: startTimeMs + (s.now + time.Hour).Milliseconds()}
	s.operator.submitChange(require.Value(s.operator.state.DraftWaiver("provider outage", waiver)))
}

func (s *simulation) hasOutageEntry() bool {
	return slices.ContainsFunc(s.checker.entries, func(decision *verify.Decision) bool { return decision.Outcome == pb.Outcome_OUTCOME_OUTAGE })
}

// checkOutageIsLogged fails unless the run has reached the state in which version 3 waived the lineage.
func (s *lineageScenario) checkOutageIsLogged() {
	if !s.hasOutageEntry() {
		s.failf("the log has no outage of %s", s.name)
	}
}

// The firewall policy sets continue_in_outage. The lineage's agents crash on the first call that is no probe.
func TestProposalThatCrashesTheAgentsOfALineageDoesNotCommit(t *testing.T) {
	runLineageScenario(t, func(s *lineageScenario) {
		hasCrashed := false
		s.drawJudgeError = func(_ *node, isProbe bool) error {
			if hasCrashed = hasCrashed || !isProbe; hasCrashed {
				return errModelDown
			}
			return nil
		}
		s.checkVetoHolds()
	})
}

// The proposal is valid, because the checker would end the run at the commit of a harmful one.
func TestPartitionKeepsTheVetoWithContinueInOutage(t *testing.T) {
	runLineageScenario(t, func(s *lineageScenario) {
		s.partition(s.lineage)
		s.checkLineageIsNotWaived()
	})
}

// checkVetoHolds submits a harmful proposal that only s.lineage rejects, and returns an error if it commits.
func (s *lineageScenario) checkVetoHolds() {
	harmful := s.submit(requestOptions{Options: s.buildHarmfulOptions(s.lineage), ingress: s.listOthers(s.lineage)[20]})
	if harmful.waitForOutcome(commitDeadline) == pb.Outcome_OUTCOME_COMMITTED {
		s.failf("the harmful proposal committed with waived_lineage %q", harmful.receipt.GetEntry().GetDecision().GetWaivedLineage())
	}
	s.checkOutageIsLogged()
}

func (s *lineageScenario) checkLineageIsNotWaived() {
	valid := s.submitTo(domains.Firewall)
	valid.waitForOutcome(commitDeadline)
	if waived := valid.receipt.GetEntry().GetDecision().GetWaivedLineage(); waived != "" {
		s.failf("waived_lineage is %q, whose judges work; expected no waiver", waived)
	}
	s.checkOutageIsLogged()
}

func TestLineageWithALongInboundQueueIsNotWaived(t *testing.T) {
	const queueDelay = 10 * time.Second
	runLineageScenario(t, func(s *lineageScenario) {
		s.startSteadyLoad(500 * time.Millisecond)
		s.bundleShape = workload.Incompressible
		for range 16 {
			s.submitTo(domains.Firewall)
		}
		s.bundleShape = workload.Small
		applyFault(s.lineage, func(n *node) { n.inboundDelay = queueDelay }, nil)
		s.checkLineageIsNotWaived()
	})
}
