package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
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

// BenchmarkUnevenJudges reports the latency beyond the judges' time as declog bench defines it, without CPU limits.
func BenchmarkUnevenJudges(b *testing.B) {
	const interval, duration, ingressCount = 10 * time.Millisecond, 20 * time.Second, 8
	for _, rateLimitInterval := range []time.Duration{0, time.Minute} {
		b.Run(fmt.Sprint("rate-limits=", rateLimitInterval), func(b *testing.B) {
			s := &unevenJudges{newSimulation(*firstSeed), rateLimitInterval, map[*request][]judgeCall{}}
			s.durabilityCheckRate = 0
			s.createCluster(loadShippedCommittee("healthy"))
			for _, n := range s.nodes {
				n.editConfig = s.editConfig
			}
			s.startNodes()
			s.runFor(time.Second)
			ingresses, submittedAt := s.listOthers([]*node{s.getLeader(s.getTerm())}), map[*request]time.Duration{}
			for number := range int(duration / interval) {
				options := requestOptions{isBorderline: true, ingress: ingresses[number%ingressCount], hedgeDelay: time.Minute}
				submittedAt[s.submit(options)] = s.now
				s.runFor(interval)
			}
			s.runUntilAnswered()
			var overheads []time.Duration
			callCount, widenedCount := 0, 0
			for _, r := range s.requests {
				if r.receipt.GetEntry().GetDecision().GetOutcome() != pb.Outcome_OUTCOME_COMMITTED {
					continue
				}
				overhead, count, lastStart := r.decidedAt-submittedAt[r]-s.computeJudgeTime(r), 0, time.Duration(0)
				for _, call := range s.calls[r] {
					if call.latency > 0 {
						count, lastStart = count+1, max(lastStart, call.startedAt-submittedAt[r])
					}
				}
				if overheads, callCount = append(overheads, overhead), callCount+count; count > 32 {
					widenedCount++
				}
				if overhead > 500*time.Millisecond && testing.Verbose() {
					fmt.Printf("submitted at %v: overhead %v, judge time %v, %d calls, the last after %v\n",
						submittedAt[r], overhead, s.computeJudgeTime(r), count, lastStart)
				}
			}
			slices.Sort(overheads)
			b.ReportMetric(float64(overheads[len(overheads)/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(overheads[len(overheads)*99/100].Milliseconds()), "p99-ms")
			b.ReportMetric(float64(callCount)/float64(len(overheads)), "judge-calls")
			b.ReportMetric(100*float64(widenedCount)/float64(len(overheads)), "%-wider")
		})
	}
}
