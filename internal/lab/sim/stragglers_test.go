package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// stragglerCase is a fault that begins during a steady load of valid proposals, whose judges have the default error rates.
type stragglerCase struct {
	name string
	// liarCount validators reject everything from the start, and apply is called on faultyCount others at the onset.
	liarCount, faultyCount int
	apply                  func(*node)
	hasUnevenJudges        bool
	// pullDelay is the least time that a faulty validator needs for a bundle. If it is set, a proposal that its judges' errors
	// have widened may take that much longer, and have maxPullsPerAddedJudge: no ingress can foresee such errors.
	pullDelay time.Duration
	// limits is nil if only the benchmark runs the case.
	limits *stragglerResult
}

// stragglerResult describes the proposals from the onset on. Their latency leaves out that of the slowest judge that answered.
type stragglerResult struct {
	// slowTraffic is the duration of load whose proposals took over 250 ms. A p99 over 20 s allows 200 ms.
	slowTraffic time.Duration
	// p99 and pullCount leave out the first settlingDuration. The counts are per proposal.
	p99                       time.Duration
	judgeCallCount, pullCount float64
	// undecidableCount is the number of proposals that escalated at their deadline, which p99 leaves out.
	undecidableCount int
}

const (
	settlingDuration      = 3 * time.Second
	maxPullsPerAddedJudge = 8
)

// countPulls counts the pull requests and the pushed bundles of each request. Pulls of any other target are under the key nil.
func (s *simulation) countPulls() (pullCounts, pushCounts map[*request]int) {
	pullCounts, pushCounts = map[*request]int{}, map[*request]int{}
	requestsByTarget := map[string]*request{}
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		for _, push := range message.GetEvidence().GetPushBatch().GetPushes() {
			if attempt := (&pb.Attempt{}); len(push.GetPacked()) > 0 {
				requireNoError(signing.Unmarshal(push.GetAttempt(), attempt))
				r, attemptID := s.requestsByID[signing.HashProposal(attempt.GetSignedProposal().GetProposal())], signing.HashAttempt(attempt)
				requestsByTarget[string(attemptID[:])], requestsByTarget[string(attempt.GetEncoding().GetShardRoot())] = r, r
				pushCounts[r]++
			}
		}
		if pull := message.GetEvidence().GetPullRequest(); pull != nil {
			pullCounts[requestsByTarget[string(pull.GetAttemptId())+string(pull.GetShardRoot())]]++
		}
		return false
	}
	return pullCounts, pushCounts
}

func delayNode(n *node) { n.diskLatency, n.evidenceDelay = 50*time.Millisecond, 50*time.Millisecond }

var stragglerCases = []stragglerCase{
	{name: "healthy"},
	{name: "five liars", liarCount: 5},
	{name: "three paused", faultyCount: 3, apply: func(n *node) { n.setPaused(true) }},
	{name: "eight down", faultyCount: 8, apply: (*node).cutPower},
	{name: "eight delayed", faultyCount: 8, apply: delayNode},
	{name: "liars and eight down", liarCount: 4, faultyCount: 8, apply: (*node).cutPower, limits: &stragglerResult{200 * time.Millisecond, 250 * time.Millisecond, 46, 2, 1}},
	{name: "late evidence", faultyCount: 32, apply: func(n *node) { n.evidenceDelay = 1500 * time.Millisecond }, pullDelay: 1500 * time.Millisecond, limits: &stragglerResult{time.Minute, 2 * time.Second, 42, 1, 0}},
	{name: "uneven judges", hasUnevenJudges: true, limits: &stragglerResult{100 * time.Millisecond, time.Minute, 33, 2, 0}},
}

// measureStragglers submits to five working validators in turn.
func (s *simulation) measureStragglers(members committee, c stragglerCase, interval, duration time.Duration) stragglerResult {
	const ingressCount, warmUpDuration = 5, time.Second
	judges := simulated.NewDefaultConfig()
	if c.hasUnevenJudges {
		judges.MinMedianLatencyMs, judges.MaxMedianLatencyMs, judges.LatencySigma = 600, 5000, 0.5
	}
	s.createCluster(members)
	judgeTimes, answerCounts := map[*request]time.Duration{}, map[*request]int{}
	pullCounts, pushCounts := s.countPulls()
	for _, n := range s.nodes {
		n.editConfig = func(p *process, config *replica.Config) {
			model := simulated.New(judges, p.epoch.Validators, p.self)
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				judged = require.Value(judged.LoadCase())
				judgment, latency := model.Decide(judged)
				r := p.requestsByID[judged.ProposalID]
				r.recordVerdict(p.validator, judge.CheckJudgment(judged, judgment).Vote.GetVerdict())
				p.RunAfter(latency, func() {
					if r.receipt == nil {
						judgeTimes[r] = max(judgeTimes[r], latency)
						answerCounts[r]++
					}
					done(judgment, nil)
				})
			}
		}
	}
	s.startNodes()
	s.runFor(time.Second)
	followers := s.listOthers([]*node{s.getLeader(s.getTerm())})
	s.random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	runLoad := func(duration time.Duration) (submittedAt []time.Duration) {
		for number := range int(duration / interval) {
			s.submit(requestOptions{isBorderline: true, ingress: followers[number%ingressCount], hedgeDelay: time.Minute})
			submittedAt = append(submittedAt, s.now)
			s.runFor(interval)
		}
		return submittedAt
	}
	for _, n := range followers[ingressCount:][:c.liarCount] {
		n.setBehaviors(adversary.RejectAll)
	}
	runLoad(warmUpDuration)
	for _, n := range followers[ingressCount+c.liarCount:][:c.faultyCount] {
		c.apply(n)
	}
	firstIndex, earlierCallCount := len(s.requests), countJudgeCalls(s.nodes)
	latencies := runLoad(settlingDuration)
	settlingCount := len(latencies)
	clear(pullCounts)
	latencies = append(latencies, runLoad(duration)...)
	s.runUntilAnswered()
	result := stragglerResult{judgeCallCount: float64(countJudgeCalls(s.nodes)-earlierCallCount) / float64(len(latencies))}
	var settled []time.Duration
	for index, r := range s.requests[firstIndex:] {
		if latencies[index] = r.decidedAt - latencies[index] - judgeTimes[r]; latencies[index] > 250*time.Millisecond {
			result.slowTraffic += interval
		}
		// The ingress is a reader without a push.
		if addedCount := answerCounts[r] - pushCounts[r]; c.pullDelay > 0 && addedCount > 1 && r.endorsedBy.Count() < answerCounts[r] {
			latencies[index] -= c.pullDelay
			pullCounts[r] = max(pullCounts[r]-maxPullsPerAddedJudge*addedCount, 0)
		}
		// A proposal waits for its deadline if all working judges have answered and too few of them endorse.
		reason := r.receipt.GetEntry().GetDecision().GetEscalationReason()
		isAtDeadline := reason == pb.EscalationReason_ESCALATION_REASON_DEADLINE ||
			reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM && latencies[index].Milliseconds() >= s.log.Parameters.GetDecisionDeadlineMs()
		isUndecidable := answerCounts[r] >= len(s.nodes)-c.liarCount-c.faultyCount && isAtDeadline
		if isUndecidable {
			result.undecidableCount++
		} else if index >= settlingCount {
			settled = append(settled, latencies[index])
		}
	}
	slices.Sort(settled)
	result.p99 = settled[len(settled)*99/100]
	for _, count := range pullCounts {
		result.pullCount += float64(count) / float64(len(settled))
	}
	return result
}

func TestStragglersCauseNeitherLatencyNorMuchWork(t *testing.T) {
	t.Parallel()
	for _, c := range stragglerCases {
		if c.limits == nil {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				result := s.measureStragglers(loadShippedCommittee("healthy"), c, 25*time.Millisecond, time.Second)
				t.Logf("%+v", result)
				if result.slowTraffic > c.limits.slowTraffic || result.p99 > c.limits.p99 || result.judgeCallCount > c.limits.judgeCallCount || result.pullCount > c.limits.pullCount {
					s.failf("result is %+v, expected at most %+v", result, *c.limits)
				}
				if result.undecidableCount > c.limits.undecidableCount {
					s.failf("%d proposals escalated at their deadline, expected at most %d", result.undecidableCount, c.limits.undecidableCount)
				}
			})
		})
	}
}

// Four liars and eight absent validators use up most of the budget for unusable votes, and four wrong rejections exceed it.
// The two runs are equal until the absent validators return, so no earlier decision would be right in both.
func TestProposalThatOnlyAbsentValidatorsCanCommitWaitsUntilItsDeadline(t *testing.T) {
	t.Parallel()
	for _, isOutageShort := range []bool{true, false} {
		t.Run(fmt.Sprint("short outage ", isOutageShort), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				var rejecters []*node
				s.startClusterWithConfig(committee{validatorCount: 64, byzantineCount: 5}, func(p *process, config *replica.Config) {
					config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
						var errorModel simulated.Config
						if slices.Contains(rejecters, p.node) {
							errorModel.WrongRejectionRate = 1
						}
						judged = require.Value(judged.LoadCase())
						judgment, _ := simulated.New(errorModel, p.epoch.Validators, p.self).Decide(judged)
						p.requestsByID[judged.ProposalID].recordVerdict(p.validator, judgment.Vote.GetVerdict())
						p.RunAfter(0, func() { done(judgment, nil) })
					}
				})
				leaders := s.listLeaders(17) // Their order alternates the lineages.
				rejecters = leaders[1:9]
				restart := applyFault(leaders[9:], (*node).cutPower, (*node).start)
				valid := s.submit(requestOptions{isBorderline: true, ingress: leaders[0], hedgeDelay: time.Minute})
				if outcome := valid.waitForOutcome(time.Duration(s.log.Parameters.GetDecisionDeadlineMs())*time.Millisecond - 5*time.Second); valid.receipt != nil {
					s.failf("%v has %v before its deadline, expected no decision", valid, outcome)
				}
				expectedOutcome, expectedReason := pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_DEADLINE
				if isOutageShort {
					restart()
					expectedOutcome, expectedReason = pb.Outcome_OUTCOME_COMMITTED, pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED
				}
				valid.waitForOutcome(commitDeadline)
				valid.checkOutcome(expectedOutcome, expectedReason)
			})
		})
	}
}

// BenchmarkPanelSizes reports simulated time at 100 proposals per second, for the 7 s from each fault's onset.
func BenchmarkPanelSizes(b *testing.B) {
	for _, sizes := range []string{"28", "32", "40", "32,64"} {
		path := filepath.Join(b.TempDir(), "scenario.toml")
		require.NoError(b, os.WriteFile(path, fmt.Appendf(nil, "[cluster.panel_options]\nsizes = [%s]\n", sizes), 0o600))
		for _, c := range stragglerCases {
			b.Run(sizes+"/"+c.name, func(b *testing.B) {
				s := newSimulation(*firstSeed)
				s.durabilityCheckRate = 0
				result := s.measureStragglers(loadShippedCommittee(path), c, 10*time.Millisecond, 4*time.Second)
				b.ReportMetric(float64(result.slowTraffic.Milliseconds()), "slow-ms")
				b.ReportMetric(float64(result.p99.Milliseconds()), "p99-ms")
				b.ReportMetric(result.judgeCallCount, "judge-calls")
				b.ReportMetric(result.pullCount, "pulls")
			})
		}
	}
}

func TestWaivedLineageDelaysNoCommitUntilItHasCaughtUp(t *testing.T) {
	runLineageScenario(t, func(s *lineageScenario) {
		s.waiveLineageOf(s.lineage[0], domains.Firewall)
		s.runFor(time.Second)
		restart := applyFault(s.lineage, (*node).kill, (*node).start)
		for range 5 {
			s.checkCommit(s.submitTo(domains.Firewall), time.Second, s.name)
		}
		endDelay := applyFault(s.lineage, func(n *node) { n.blockDelay = 3 * time.Second }, func(n *node) { n.blockDelay = 0 })
		restart()
		s.runFor(1500 * time.Millisecond)
		s.checkCommit(s.submitTo(domains.Firewall), 500*time.Millisecond, s.name)
		s.checkOutageEntries(pb.Outcome_OUTCOME_OUTAGE)
		endDelay()
		s.runFor(4 * time.Second)
		s.checkCommit(s.submitTo(domains.Deletion), time.Second, "")
	})
}
