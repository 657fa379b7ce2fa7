package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TestSeedsWithPanels is TestSeeds for committees whose profiles have panels.
func TestSeedsWithPanels(t *testing.T) {
	candidates := slices.Concat(
		slices.Repeat([]committee{{validatorCount: 8, lineageCount: 4, hasPanels: true}}, 30),
		slices.Repeat([]committee{{validatorCount: 10, byzantineCount: 1, lineageCount: 5, hasPanels: true}}, 50),
		slices.Repeat([]committee{{validatorCount: 16, byzantineCount: 2, hasPanels: true}, {validatorCount: 16, byzantineCount: 1, heavyWeight: 3, hasPanels: true}}, 5),
		[]committee{{validatorCount: 40, byzantineCount: 3, hasPanels: true}},
	)
	runSeeds(t, func(s *simulation) { runRandomFaultsOn(s, drawElement(s, candidates)) }, max(*seedCount/4, 1))
}

// submitAndCountJudges returns an answered request, and the number of validators whose judges gave a verdict on it.
func (s *simulation) submitAndCountJudges(options requestOptions) (*request, int) {
	r := s.submit(options)
	s.runUntilAnswered()
	s.runFor(time.Second)
	return r, r.endorsedBy.Union(r.rejectedBy).Count()
}

func TestOnlyThePanelJudges(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 1, hasPanels: true})
		for index := range 8 {
			r, _ := s.submitAndCountJudges(requestOptions{Options: workload.Options{Kind: []workload.Kind{workload.Valid, workload.Harmful}[index%2]}})
			if judges, panel := r.endorsedBy.Union(r.rejectedBy), s.log.FindDomain(r.source.Domain).FindPanel(r.receipt.GetEntry().GetDecision().GetPanel()); judges != panel.Members {
				s.failf("validators %b judged %v, expected the panel %b", judges[0], r, panel.Members[0])
			}
		}
	})
}

func TestDissentInThePanelReachesTheWholeLineage(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 1, hasPanels: true})
		maxJudgeCount := 0
		for lineage := range 8 {
			r := s.submit(requestOptions{Options: workload.Options{Injection: &simulated.ErrorInjection{Lineages: []string{fmt.Sprint("lineage-", lineage)}}}})
			s.runFor(350 * time.Millisecond)
			if r.rejectedBy.Count() != 2 {
				s.failf("%d validators have rejected, expected both members of the lineage before a periodic pull could start", r.rejectedBy.Count())
			}
			maxJudgeCount = max(maxJudgeCount, r.endorsedBy.Union(r.rejectedBy).Count())
			s.runUntilAnswered()
			r.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
		}
		if maxJudgeCount != 16 {
			s.failf("at most %d validators judged a proposal, expected a widening to all 16", maxJudgeCount)
		}
	})
}

func TestIngressBypassesPanelsOfValidatorsThatNeverEndorse(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2, hasPanels: true})
		faulty := s.nodes[4:6]
		// dependentCount counts the chosen panels that contain both faulty validators. Such a panel cannot commit without them.
		measureLoad := func(commitCount int) (maxLatency time.Duration, maxBlockCount uint64, maxJudgeCount, dependentCount int) {
			for range commitCount {
				submittedAt := s.now
				r, judgeCount := s.submitAndCountJudges(requestOptions{})
				r.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, 0)
				maxLatency, maxJudgeCount = max(maxLatency, r.decidedAt-submittedAt), max(maxJudgeCount, judgeCount)
				maxBlockCount = max(maxBlockCount, r.receipt.GetEntry().GetHeight()-r.receipt.GetEntry().GetDecision().GetFirstHeight())
				members := s.log.FindDomain(r.source.Domain).FindPanel(r.receipt.GetEntry().GetDecision().GetPanel()).Members
				if members.Contains(faulty[0].validator) && members.Contains(faulty[1].validator) {
					dependentCount++
				}
			}
			return maxLatency, maxBlockCount, maxJudgeCount, dependentCount
		}
		// Without any fault, about a tenth of the commits take 35 ms longer, so a baseline of 20 can lack them.
		healthyLatency, healthyBlockCount, panelSize, _ := measureLoad(100)
		for _, n := range faulty {
			n.setBehaviors(adversary.BadJustifications)
		}
		measureLoad(20)
		latency, blockCount, judgeCount, dependentCount := measureLoad(20)
		maxLatency := healthyLatency + 20*time.Millisecond
		if latency > maxLatency || blockCount > healthyBlockCount || judgeCount > panelSize || dependentCount > 0 {
			s.failf("after the detection, the slowest commit takes %v, a commit takes up to %d blocks and %d judges, and dependentCount is %d; expected at most %v, %d, %d and 0",
				latency, blockCount, judgeCount, dependentCount, maxLatency, healthyBlockCount, panelSize)
		}
		for _, n := range faulty {
			n.setBehaviors()
		}
		measureLoad(20)
		if _, _, judgeCount, dependentCount := measureLoad(20); judgeCount > panelSize || dependentCount == 0 {
			s.failf("after the recovery, up to %d validators judge and dependentCount is %d, expected %d and at least 1", judgeCount, dependentCount, panelSize)
		}
	})
}

func TestProposalDoesNotDetermineItsPanel(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	var source *workload.Case
	panelNumbers := map[uint32]bool{}
	for seed := range uint64(8) {
		require.NoError(t, newSimulation(seed).run(func(s *simulation) {
			s.startCluster(committee{validatorCount: 8, lineageCount: 4, hasPanels: true})
			if source == nil {
				source = s.generateCase(workload.Options{})
			}
			r := s.submitCase(source, requestOptions{ingress: s.nodes[0]}, "key")
			s.runUntilAnswered()
			panelNumbers[r.receipt.GetEntry().GetDecision().GetPanel()] = true
		}))
	}
	if len(panelNumbers) < 3 {
		t.Errorf("one proposal at one ingress got the panels %v in 8 runs, expected at least 3", panelNumbers)
	}
}

func TestFaultsCauseAtMost42JudgeCallsPerDecision(t *testing.T) {
	t.Parallel()
	const requestCount = 60
	setBehavior := func(behavior adversary.Behavior) func(*node) { return func(n *node) { n.setBehaviors(behavior) } }
	for name, fault := range map[string]struct {
		stride, count int
		apply         func(*node)
	}{
		"five liars reject":                {13, 5, setBehavior(adversary.RejectAll)},
		"five liars of one lineage reject": {8, 5, setBehavior(adversary.RejectAll)},
		"five liars cite nothing valid":    {13, 5, setBehavior(adversary.BadJustifications)},
		"eight validators are down":        {9, 8, (*node).kill},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(loadShippedCommittee("healthy"))
				for index := range fault.count {
					fault.apply(s.nodes[index*fault.stride])
				}
				s.runFor(4 * time.Second)
				earlierCount := countJudgeCalls(s.nodes)
				for number := range requestCount {
					if s.submit(requestOptions{}); number%10 == 9 {
						s.runFor(300 * time.Millisecond)
					}
				}
				s.runUntilAnswered()
				callsPerDecision := float64(countJudgeCalls(s.nodes)-earlierCount) / requestCount
				if t.Logf("%.1f judge calls per decision", callsPerDecision); callsPerDecision > 42 {
					s.failf("a decision took %.1f judge calls, expected at most 42", callsPerDecision)
				}
			})
		})
	}
}

// The 25 validators that endorse are all in the first panel.
func TestNewKeysDoNotCommitAChangeThatMostValidatorsReject(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(loadShippedCommittee("healthy"))
		options := requestOptions{Options: s.buildHarmfulOptions(s.nodes[25:])}
		source, judgedCount := s.generateCase(options.Options), uint32(0)
		for number := range 40 {
			s.submitCase(source, options, fmt.Sprint("chosen-", number))
		}
		s.runUntilAnswered()
		for _, r := range s.requests[1:] {
			if !r.endorsedBy.Union(r.rejectedBy).IsEmpty() {
				judgedCount++
			}
		}
		if limit := s.log.Parameters.GetMaxAttemptsPerChange(); judgedCount != limit {
			s.failf("%d of 40 keys were judged, expected %d", judgedCount, limit)
		}
	})
}

// A panel has one of the liar's lineage, whose minimum is 0, so the commit waits for its possible dissent. A later stage need not.
func TestSilentMemberOfALineageWithoutMinimumDoesNotStallItsPanels(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 10, byzantineCount: 1, lineageCount: 5, hasPanels: true})
		liar := s.nodes[8]
		liar.isByzantine, liar.judgeLatency = true, time.Hour
		for range 20 {
			s.checkCommitResumes()
		}
	})
}
