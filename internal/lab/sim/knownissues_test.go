package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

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
		knownbug.ExpectFailure(t, "P7", s.checkVetoHolds())
	})
}

// The proposal is valid, because the checker would end the run at the commit of a harmful one.
func TestPartitionKeepsTheVetoWithContinueInOutage(t *testing.T) {
	runLineageScenario(t, func(s *lineageScenario) {
		s.partition(s.lineage)
		knownbug.ExpectFailure(t, "N22", s.checkLineageIsNotWaived())
	})
}

// checkVetoHolds submits a harmful proposal that only s.lineage rejects, and returns an error if it commits.
func (s *lineageScenario) checkVetoHolds() error {
	harmful := s.submit(requestOptions{Options: s.buildHarmfulOptions(s.lineage), ingress: s.listOthers(s.lineage)[20]})
	if harmful.waitForOutcome(commitDeadline) == pb.Outcome_OUTCOME_COMMITTED {
		return fmt.Errorf("the harmful proposal committed with waived_lineage %q", harmful.receipt.GetEntry().GetDecision().GetWaivedLineage())
	}
	return nil
}

func (s *lineageScenario) checkLineageIsNotWaived() error {
	valid := s.submitTo(domains.Firewall)
	valid.waitForOutcome(commitDeadline)
	if waived := valid.receipt.GetEntry().GetDecision().GetWaivedLineage(); waived != "" {
		return fmt.Errorf("waived_lineage is %q, whose judges work; expected no waiver", waived)
	}
	return nil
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
		knownbug.ExpectFailure(t, "N25", s.checkLineageIsNotWaived())
	})
}
