package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// unevenJudges has the latencies and the rate limits of the scenario uneven-judges, in simulated time.
type unevenJudges struct {
	*simulation
	rateLimitInterval time.Duration
	// calls holds each request's call by validator.
	calls map[*request][]judgeCall
}

type judgeCall struct{ startedAt, latency time.Duration }

func (s *unevenJudges) editConfig(p *process, config *replica.Config) {
	const rateLimitPeriod = 250 * time.Millisecond
	settings := simulated.NewDefaultConfig()
	settings.MinMedianLatencyMs, settings.MaxMedianLatencyMs, settings.LatencySigma = 600, 5000, 0.5
	model, period, isLimited := simulated.New(settings, p.epoch.Validators, p.self), time.Duration(0), false
	config.GetJudgeConcurrency = func(string) int { return 8000 }
	config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
		if s.now/rateLimitPeriod != period && s.rateLimitInterval > 0 {
			period, isLimited = s.now/rateLimitPeriod, p.drawDuration(0, s.rateLimitInterval) < rateLimitPeriod
		}
		if isLimited {
			err := &judge.TransientError{
				IsRateLimit: true, RetryAfter: rateLimitPeriod - s.now%rateLimitPeriod, Cause: errors.New("rate limit"),
			}
			p.RunAfter(0, func() { done(judge.Judgment{}, err) })
			return
		}
		judged = require.Value(judged.LoadCase())
		judgment, latency := model.Decide(judged)
		r := p.requestsByID[judged.ProposalID]
		r.recordVerdict(p.validator, judge.CheckJudgment(judged, judgment).Vote.GetVerdict())
		if s.calls[r] == nil {
			s.calls[r] = make([]judgeCall, len(s.nodes))
		}
		s.calls[r][p.validator] = judgeCall{startedAt: s.now, latency: latency}
		p.RunAfter(latency, func() { done(judgment, nil) })
	}
}

// computeJudgeTime is the time at which the votes of the entry would have committed had all calls started at once.
func (s *unevenJudges) computeJudgeTime(r *request) time.Duration {
	decision, calls := r.receipt.GetEntry().GetDecision(), s.calls[r]
	domain := s.log.FindDomainByPolicy(decision.GetPolicyDigest())
	endorsers := require.Value(validatorset.Decode(decision.GetVotes().GetEndorsedBy(), len(calls)))
	var finished validatorset.Set
	for _, validator := range slices.SortedFunc(endorsers.All(), func(a, b int) int {
		return cmp.Compare(calls[a].latency, calls[b].latency)
	}) {
		finished.Add(validator)
		tally := policy.Tally{
			Endorsers: finished, Outstanding: validatorset.NewRange(len(calls)).Subtract(finished),
			Panel: domain.FindPanel(decision.GetPanel()),
		}
		if domain.Rule.EvaluateTally(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED {
			return calls[validator].latency
		}
	}
	return 0
}

// unevenResult describes the commits of a load. An overhead is the latency beyond the judges' time.
type unevenResult struct {
	p50Overhead, p99Overhead, p50Latency, p99Latency time.Duration
	// slowShare has an overhead of over a second, and widerShare had more calls than a panel.
	slowShare, widerShare, callsPerCommit float64
	// finalBacklog is the longest backlog of bundles at the end of the load.
	finalBacklog time.Duration
}

// measureLoad gives overloadedCount validators the capacity for 70% of their share of the bundles.
func (s *unevenJudges) measureLoad(interval, duration time.Duration, overloadedCount int) (result unevenResult) {
	const ingressCount, panelSize = 8, 32
	s.durabilityCheckRate = 0
	s.createCluster(loadShippedCommittee("healthy"))
	for _, n := range s.nodes {
		n.editConfig = s.editConfig
	}
	s.startNodes()
	s.runFor(time.Second)
	followers, submittedAt := s.listOthers([]*node{s.getLeader(s.getTerm())}), map[*request]time.Duration{}
	s.random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	for _, n := range followers[ingressCount:][:overloadedCount] {
		n.resources.bundleTime = 2 * interval * 10 / 7
	}
	for number := range int(duration / interval) {
		options := requestOptions{isBorderline: true, ingress: followers[number%ingressCount], hedgeDelay: time.Minute}
		submittedAt[s.submit(options)] = s.now
		s.runFor(interval)
	}
	for _, n := range s.nodes {
		result.finalBacklog = max(result.finalBacklog, n.process.usage.evidenceLink.busyUntil[runloop.LaneBulk]-s.now)
	}
	s.runUntilAnswered()
	var overheads, latencies []time.Duration
	for _, r := range s.requests {
		if r.receipt.GetEntry().GetDecision().GetOutcome() != pb.Outcome_OUTCOME_COMMITTED {
			continue
		}
		latency, callCount := r.decidedAt-submittedAt[r], 0
		for _, call := range s.calls[r] {
			if call.latency > 0 {
				callCount++
			}
		}
		overhead := latency - s.computeJudgeTime(r)
		overheads, latencies = append(overheads, overhead), append(latencies, latency)
		if result.callsPerCommit += float64(callCount); callCount > panelSize {
			result.widerShare++
		}
		if overhead > time.Second {
			result.slowShare++
		}
	}
	slices.Sort(overheads)
	slices.Sort(latencies)
	count := len(overheads)
	result.p50Overhead, result.p99Overhead = overheads[count/2], overheads[count*99/100]
	result.p50Latency, result.p99Latency = latencies[count/2], latencies[count*99/100]
	result.slowShare, result.widerShare = result.slowShare/float64(count), result.widerShare/float64(count)
	result.callsPerCommit /= float64(count)
	return result
}

func TestOverloadedValidatorsAreSparedBundlesBesideSlowJudges(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		const maxBacklog, maxCallCount = time.Second, 37
		judges := &unevenJudges{s, 0, map[*request][]judgeCall{}}
		result := judges.measureLoad(25*time.Millisecond, 6*time.Second, 5)
		if t.Logf("%+v", result); result.finalBacklog > maxBacklog || result.callsPerCommit > maxCallCount {
			s.failf("result is %+v, expected a backlog of at most %v and %d calls", result, maxBacklog, maxCallCount)
		}
	})
}

// BenchmarkUnevenJudges reports the latency beyond the judges' time as declog bench defines it, without CPU limits.
func BenchmarkUnevenJudges(b *testing.B) {
	for _, c := range []struct {
		rateLimitInterval time.Duration
		overloadedCount   int
	}{{0, 0}, {time.Minute, 0}, {0, 3}, {0, 7}} {
		b.Run(fmt.Sprint("rate-limits=", c.rateLimitInterval, "/overloaded=", c.overloadedCount), func(b *testing.B) {
			s := &unevenJudges{newSimulation(*firstSeed), c.rateLimitInterval, map[*request][]judgeCall{}}
			result := s.measureLoad(10*time.Millisecond, 20*time.Second, c.overloadedCount)
			b.ReportMetric(float64(result.p50Overhead.Milliseconds()), "p50-ms")
			b.ReportMetric(float64(result.p99Overhead.Milliseconds()), "p99-ms")
			b.ReportMetric(float64(result.p50Latency.Milliseconds()), "p50-latency-ms")
			b.ReportMetric(float64(result.p99Latency.Milliseconds()), "p99-latency-ms")
			b.ReportMetric(100*result.slowShare, "%-over-1s")
			b.ReportMetric(result.callsPerCommit, "judge-calls")
			b.ReportMetric(100*result.widerShare, "%-wider")
		})
	}
}
