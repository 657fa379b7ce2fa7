package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// zoneSettlingTime is the time from the loss of a zone until latency must be normal.
const zoneSettlingTime = 5 * time.Second

// zoneCase is the loss of the leader's zone during a steady load of valid proposals, whose judges have the default error rates.
type zoneCase struct {
	name, scenarioName string
	// The next liarCount leaders outside the zone reject everything from the start.
	liarCount int
	loseZone  func(s *simulation, zone []*node)
	// isRestarted makes the zone return after the measurement without it.
	isRestarted bool
}

func cutZonePower(_ *simulation, zone []*node) { applyFault(zone, (*node).cutPower, nil) }

var zoneCases = []zoneCase{
	{name: "one of four loses power", scenarioName: "zone-lost", liarCount: 5, loseZone: cutZonePower},
	{name: "one of four is cut off", scenarioName: "zone-lost", liarCount: 5, loseZone: func(s *simulation, zone []*node) { s.partition(zone) }},
	{name: "one of three loses power", scenarioName: "zone-lost-of-three", loseZone: cutZonePower},
	{name: "one of four returns empty", scenarioName: "zone-lost", isRestarted: true, loseZone: func(_ *simulation, zone []*node) {
		applyFault(zone, func(n *node) { n.kill(); n.eraseDisk() }, nil)
	}},
}

// zoneResult describes the proposals that were submitted in each phase. A proposal without a commit counts as a minute.
type zoneResult struct {
	healthyP99, onsetP99, settledP99, returnP99 time.Duration
	// maxPendingLatency is that of the proposals that were undecided at the loss.
	maxPendingLatency, maxCommitGap time.Duration
	commitRate                      float64
	// settledJudgeCalls is per proposal.
	settledJudgeCalls float64
}

// measureZoneLoss sends runs of proposals to the validators in turn. After a loss, clients need a hedge delay to leave the zone.
func (s *simulation) measureZoneLoss(c zoneCase, interval, phaseDuration time.Duration) (result zoneResult) {
	const runLength = 4
	// dissenters holds the validators whose judges have answered without an endorsement.
	dissenters := map[*request]validatorset.Set{}
	s.createCluster(loadShippedCommittee(c.scenarioName))
	for _, n := range s.nodes {
		n.editConfig = func(p *process, config *replica.Config) {
			model := simulated.New(simulated.NewDefaultConfig(), p.epoch.Validators, p.self)
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				judged = require.Value(judged.LoadCase())
				judgment, latency := model.Decide(judged)
				r, verdict := p.requestsByID[judged.ProposalID], judge.CheckJudgment(judged, judgment).Vote.GetVerdict()
				if r.recordVerdict(p.validator, verdict); verdict != pb.Verdict_VERDICT_ENDORSE {
					dissenters[r] = dissenters[r].Union(validatorset.New(p.validator))
				}
				p.RunAfter(latency, func() { done(judgment, nil) })
			}
		}
	}
	s.startNodes()
	s.runFor(time.Second)
	leaders := s.listLeaders(len(s.nodes))
	survivors := slices.DeleteFunc(slices.Clone(leaders), func(n *node) bool {
		return s.log.Validators[n.validator].GetZone() == s.log.Validators[leaders[0].validator].GetZone()
	})
	for _, n := range survivors[:c.liarCount] {
		n.setBehaviors(adversary.RejectAll)
	}
	submittedAt := map[*request]time.Duration{}
	runLoad := func(duration time.Duration, ingresses []*node) (requests []*request) {
		for range int(duration / interval) {
			r := s.submit(requestOptions{isBorderline: true, ingress: ingresses[len(ingresses)-1-len(s.requests)/runLength%(len(ingresses)/4)]})
			requests, submittedAt[r] = append(requests, r), s.now
			r.ingress = drawElement(s, survivors)
			s.runFor(interval)
		}
		return requests
	}
	runLoad(time.Second/2, leaders)
	healthy, lostAt := runLoad(phaseDuration, leaders), s.now
	c.loseZone(s, s.listOthers(survivors))
	onset := append(runLoad(defaultHedgeDelay, leaders), runLoad(zoneSettlingTime-defaultHedgeDelay, survivors)...)
	earlierCallCount := countJudgeCalls(survivors)
	settled := runLoad(phaseDuration, survivors)
	result.settledJudgeCalls = float64(countJudgeCalls(survivors)-earlierCallCount) / float64(len(settled))
	var returned []*request
	if c.isRestarted {
		applyFault(s.listOthers(survivors), (*node).start, nil)
		returned = runLoad(2*phaseDuration, survivors)
	}
	endedAt := s.now
	s.runUntilAnswered()

	getLatency := func(r *request) time.Duration {
		if r.receipt.GetEntry().GetDecision().GetOutcome() != pb.Outcome_OUTCOME_COMMITTED {
			return time.Minute
		}
		return r.decidedAt - submittedAt[r]
	}
	getP99 := func(requests []*request) time.Duration {
		if slices.SortFunc(requests, func(a, b *request) int { return int(getLatency(a) - getLatency(b)) }); len(requests) == 0 {
			return 0
		}
		return getLatency(requests[(len(requests)-1)*99/100])
	}
	result.healthyP99, result.onsetP99, result.settledP99, result.returnP99 = getP99(healthy[:len(healthy)*3/4]), getP99(onset), getP99(settled), getP99(returned)
	// Such a proposal must not commit. It counts against commitRate, and has no latency.
	lacksLineageMinimum := func(r *request) bool {
		const lineageMinimum = 2
		return slices.ContainsFunc(survivors, func(member *node) bool {
			return len(slices.DeleteFunc(s.listLineageOf(member), func(n *node) bool {
				return !slices.Contains(survivors[c.liarCount:], n) || dissenters[r].Contains(n.validator)
			})) < lineageMinimum
		})
	}
	commitTimes := []time.Duration{endedAt}
	for _, r := range s.requests {
		if getLatency(r) < time.Minute {
			commitTimes = append(commitTimes, min(r.decidedAt, endedAt))
		}
		if submittedAt[r] < lostAt && r.decidedAt > lostAt && !lacksLineageMinimum(r) {
			result.maxPendingLatency = max(result.maxPendingLatency, getLatency(r))
		}
	}
	slices.Sort(commitTimes)
	for index, commitTime := range commitTimes[1:] {
		result.maxCommitGap = max(result.maxCommitGap, commitTime-commitTimes[index])
	}
	result.commitRate = float64(len(commitTimes)-1) / float64(len(s.requests))
	return result
}

func TestCommitsContinueWithoutAZone(t *testing.T) {
	t.Parallel()
	for _, c := range zoneCases {
		t.Run(c.name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				result := s.measureZoneLoss(c, 25*time.Millisecond, time.Second)
				t.Logf("%+v", result)
				if result.maxCommitGap > 2*time.Second || result.commitRate < 0.99 || max(result.settledP99, result.returnP99) > 2*result.healthyP99 {
					s.failf("result is %+v, expected no gap above 2 s, 99%% commits and at most twice the healthy p99", result)
				}
				if result.maxPendingLatency == 0 || result.maxPendingLatency > 2*time.Second {
					s.failf("the slowest proposal that was pending at the loss took %v, expected one of at most 2 s", result.maxPendingLatency)
				}
			})
		})
	}
}

// BenchmarkZoneLoss logs simulated time at 500 proposals per second.
func BenchmarkZoneLoss(b *testing.B) {
	for _, c := range zoneCases {
		b.Run(c.name, func(b *testing.B) {
			s := newSimulation(*firstSeed)
			s.durabilityCheckRate = 0
			b.Logf("%+v", s.measureZoneLoss(c, 2*time.Millisecond, 2*time.Second))
		})
	}
}
