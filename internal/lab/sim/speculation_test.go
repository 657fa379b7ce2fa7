package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// runUntilSpeculated waits until the leader alone has the certificate of the block that decides r, and has executed
// that block. The ledger then no longer counts r as pending, although the block is not final.
func (s *simulation) runUntilSpeculated(leader *node, r *request) {
	for _, expected := range []uint64{1, 0} {
		s.runUntil(commitDeadline, 50*time.Microsecond, func() error {
			if count := leader.process.replica.GetStatus().GetPendingProposals(); count != expected {
				return fmt.Errorf("%d proposals are pending, expected %d", count, expected)
			}
			return nil
		})
	}
	if !leader.process.replica.IsPending(r.proposalID) {
		s.failf("%v is not reported as pending before its decision is final", r)
	}
}

// The leader executes a decision and is cut off. The others orphan its block, and decide the proposal in a later one.
func TestOrphanedDecisionLeavesNoTrace(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7})
		leader := s.getLeader(s.getTerm())
		others := s.listOthers([]*node{leader})
		restoreJudges := applyFault(others, func(n *node) { n.judgeLatency = 2 * time.Second }, func(n *node) { n.judgeLatency = 0 })
		orphaned := s.submit(requestOptions{ingress: leader})
		s.runUntilSpeculated(leader, orphaned)
		heal := s.partition([]*node{leader})
		process := leader.process
		restoreJudges()
		s.submit(requestOptions{ingress: others[0]})
		s.runUntilAnswered()
		heal()
		s.runUntil(time.Second, 10*time.Millisecond, func() error {
			if status := process.replica.GetStatus(); !status.GetReady() || status.GetLogSize() != others[0].process.replica.GetStatus().GetLogSize() {
				return errors.New("the former leader has not rejoined")
			}
			return nil
		})
	})
}
