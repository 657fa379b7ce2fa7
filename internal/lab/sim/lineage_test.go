package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These tests bound how long the loss and the return of a lineage delay commits.

func (s *simulation) listLineageOf(member *node) []*node {
	lineage := s.log.Validators[member.validator].GetLineage()
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return s.log.Validators[n.validator].GetLineage() != lineage })
}

func TestWaiverOfAKilledLineageWithTheLeaderCommitsWithinOneWindow(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 40, byzantineCount: 3})
		term := s.getTerm()
		s.checkCommitResumes()
		for _, n := range s.listLineageOf(s.getLeader(term)) {
			n.kill()
		}
		s.waiveLineageOf(s.getLeader(term))
		window := time.Duration(s.log.Parameters.GetResponsiveWindowMs()) * time.Millisecond
		s.startSteadyLoad(100 * time.Millisecond)
		deadline, probe := s.now+window, s.submit(requestOptions{Options: workload.Options{Domain: domains.Firewall}})
		if outcome := probe.waitForOutcome(window); outcome != pb.Outcome_OUTCOME_COMMITTED || probe.receipt.GetEntry().GetDecision().GetWaivedLineage() == "" {
			s.failf("%v has %v after the responsive window of %v, expected a commit under a waiver", probe, outcome, window)
		}
		s.runUntil(deadline-s.now, pollInterval, func() error { // A signed waiver does not wait for that entry.
			if !s.hasOutageEntry() {
				return errors.New("the log has no outage")
			}
			return nil
		})
		s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE)
	})
}

func TestLineageThatCatchesUpDoesNotDelayCommits(t *testing.T) {
	const blockDelay, maxLatency = 2 * time.Second, 400 * time.Millisecond
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 40, byzantineCount: 3})
		lineage := s.listLineageOf(s.getLeader(s.getTerm() + 1))
		ingress := s.getLeader(s.getTerm())
		s.waiveLineageOf(lineage[0], domains.Access, domains.Firewall)
		s.startSteadyLoad(100 * time.Millisecond)
		s.runFor(time.Second)
		others := s.listOthers(lineage)
		unblockOutgoing := s.blockLinks(lineage, others)
		s.runFor(500 * time.Millisecond) // Blocks without its ballots make those overdue within the lineage.
		unblockIncoming := s.blockLinks(others, lineage)
		s.runFor(6 * time.Second)
		for _, n := range lineage {
			n.blockDelay = blockDelay
		}
		unblockOutgoing() // The lineage reaches the leader before it learns that it is behind.
		s.runFor(1500 * time.Millisecond)
		unblockIncoming()
		probe := s.submit(requestOptions{Options: workload.Options{Domain: domains.Firewall}, ingress: ingress})
		if s.runFor(maxLatency); !probe.isAnswered() {
			s.failf("%v has no answer after %v", probe, maxLatency)
		}
		s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE)
		for _, n := range lineage {
			n.blockDelay = 0
		}
	})
}

// TestCensoringLeaderCannotHideADissentWhileComplaintsAreLost keeps a leader that omits the only rejecting lineage
// in its term for several responsive windows.
func TestCensoringLeaderCannotHideADissentWhileComplaintsAreLost(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 40, byzantineCount: 3})
		term := s.getTerm()
		s.getLeader(term).setBehaviors(adversary.CensoringLeader)
		s.network.dropsMessage = func(message *pb.PeerMessage) bool { return message.GetConsensus().GetComplaint() != nil }
		injection := &simulated.ErrorInjection{}
		for _, n := range s.listOthers(s.listLineageOf(s.nodes[len(s.nodes)-1])) {
			injection.Validators = append(injection.Validators, s.log.Validators[n.validator].GetName())
		}
		harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful, Injection: injection}, ingress: s.getLeader(term + 3)})
		if s.runFor(3 * time.Duration(s.log.Parameters.GetResponsiveWindowMs()) * time.Millisecond); s.getTerm() != term {
			s.failf("the term went from %d to %d although all complaints were dropped", term, s.getTerm())
		}
		s.network.dropsMessage = nil
		s.runUntilAnswered()
		harmful.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
	})
}
