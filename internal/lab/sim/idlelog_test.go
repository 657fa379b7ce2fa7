package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The ledger delays a request for confirmations while a validator has yet to vote. No other ballot advances its clock here.
func TestConfirmationsDoNotWaitForAnIdleBlock(t *testing.T) {
	const maxLatency = 700 * time.Millisecond
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		s.trackFault(applyFault(s.nodes[4:5], func(n *node) { n.judgeLatency = time.Hour }, func(n *node) { n.judgeLatency = 0 }))
		var latencies []time.Duration
		for range 40 { // About one case in six needs confirmations.
			latencies = append(latencies, s.checkCommitResumes())
		}
		t.Logf("longest latency: %v", slices.Max(latencies))
		if slices.Max(latencies) > maxLatency {
			s.failf("a commit took %v, expected at most %v", slices.Max(latencies), maxLatency)
		}
	})
}

// Two judges never answer, so the panels that have both must widen. The limit is for the median,
// because the ledger adds a preceding idle interval to the age of a stage, and so sets a later timer.
func TestWideningDoesNotWaitForAnIdleBlock(t *testing.T) {
	const maxLatency = time.Second
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2, hasPanels: true})
		var latencies []time.Duration
		for index := range 24 {
			restoreJudges := applyFault(s.nodes[index%8*2:][:2], func(n *node) { n.judgeLatency = time.Hour }, func(n *node) { n.judgeLatency = 0 })
			submittedAt := s.now
			r, _ := s.submitAndCountJudges(requestOptions{})
			if panel := s.log.FindDomain(r.source.Domain).FindPanel(r.receipt.GetEntry().GetDecision().GetPanel()); !r.endorsedBy.Subtract(panel.Members).IsEmpty() {
				latencies = append(latencies, r.decidedAt-submittedAt)
			}
			restoreJudges()
		}
		if slices.Sort(latencies); len(latencies) == 0 || slices.Max(latencies) > maxLatency {
			s.failf("the widened proposals took %v, expected at most %v", latencies, maxLatency)
		}
		t.Logf("the widened proposals took %v", latencies)
	})
}

// In a new epoch, a validator serves its log before it has finalized a block, and so before it knows ledger time.
func TestValidatorWithoutLedgerTimeGivesRetryableErrors(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 4}, 0)
		s.operator.changeMembership(s.nodes[:1], nil)
		var p *process
		s.runUntil(commitDeadline, 100*time.Microsecond, func() error {
			for _, n := range s.nodes {
				if p = n.process; p != nil && p.epoch.GetEpoch() == 2 && p.replica.GetView() != nil && p.replica.GetLedgerTimeMs() == 0 {
					return nil
				}
			}
			return errors.New("no validator has had a view without ledger time")
		})
		waiver := &pb.Waiver{Lineage: s.log.Validators[0].GetLineage(), ExpiresAtMs: startTimeMs + time.Hour.Milliseconds()}
		action := require.Value(p.replica.GetGovernance().DraftWaiver("provider outage", waiver)).GetAction()
		_, actionErr := p.replica.GetActionSubmitter().PrepareAction(s.fixture.SignAction(action, "operator-0", "operator-1"))
		_, proposalErr := p.replica.GetIngress().Prepare(s.submit(requestOptions{}).buildMessage())
		if !errors.Is(proposalErr, ingress.ErrCatchingUp) || !errors.Is(actionErr, ingress.ErrCatchingUp) {
			s.failf("the proposal has the error %q and the waiver %q, expected %q", proposalErr, actionErr, ingress.ErrCatchingUp)
		}
	})
}
