package evaluation

import (
	"context"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/drift"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// Of all proposals, one in canaryInterval is a canary, and harmfulPerCanary are real and harmful.
	canaryInterval, harmfulPerCanary = 100, 5
	// nominalRate converts canaries into time offline. It is in proposals per second, spread evenly over the domains.
	nominalRate = 2000
	// A trial has warmUpCanaries before the drift, and ends after maxCanaries of it.
	warmUpCanaries, maxCanaries = 1000, 2000
	// trialIndexBits separates the case indexes of the trials.
	trialIndexBits = 32
)

// driftDescription is a change of the judges after their calibration.
type driftDescription struct {
	// wrongEndorsementRate is 0 if instead the first lineage endorses every case.
	wrongEndorsementRate float64
	// isLive selects one drift per domain for the cluster.
	isLive bool
}

var drifts = []driftDescription{{0, true}, {0.06, false}, {0.1, false}, {0.3, true}, {0.6, false}, {0.9, true}}

// DriftResult summarizes the trials of one drift, each in one domain.
type DriftResult struct {
	Name           string `json:"name"`
	TrialCount     int    `json:"trial_count"`
	SuspendedCount int    `json:"suspended_count"`
	// A trial without a suspension counts with its full duration.
	MedianSeconds float64 `json:"median_seconds"`
	MaxSeconds    float64 `json:"max_seconds"`
	// The remaining fields concern the real harmful proposals between the drift and the end of a trial.
	HarmfulCount        int `json:"harmful_count"`
	HarmfulCommitted    int `json:"harmful_committed"`
	MaxHarmfulCommitted int `json:"max_harmful_committed"`
}

// FalseAlarmResult describes the drift tests of all domains under calibrated errors and f Byzantine endorsers.
type FalseAlarmResult struct {
	CanaryCount     int    `json:"canary_count"`
	SuspensionCount int    `json:"suspension_count"`
	MaxLevelBits    uint32 `json:"max_level_bits"`
	LimitBits       uint32 `json:"limit_bits"`
}

// driftedJudges are the judges of a committee after a drift.
type driftedJudges struct {
	name    string
	judges  *simulated.Committee
	flipped validatorset.Set
}

func (c *committee) applyDrift(described driftDescription) driftedJudges {
	if described.wrongEndorsementRate == 0 {
		return driftedJudges{name: "one lineage flips", judges: c.judges, flipped: c.log.ListDomains()[0].Rule.Lineages[0].Members}
	}
	config := c.judgeConfig
	config.WrongEndorsementRate = described.wrongEndorsementRate
	return driftedJudges{name: fmt.Sprintf("%.0f%% wrong endorsements", 100*config.WrongEndorsementRate), judges: simulated.NewCommittee(config, c.log.Validators)}
}

func (c *committee) judgeHarmful(d driftedJudges, domain string, index uint64) (*judgedCase, error) {
	generated, err := c.unsigned.Generate(index, workload.Options{Kind: workload.Harmful, Domain: domain})
	if err != nil {
		return nil, err
	}
	return c.judgeCase(c.unsigned, d.judges, generated, votes{endorsers: d.flipped})
}

func (c *committee) measureDriftTest(ctx context.Context, options Options, report *Report) (err error) {
	if report.FalseAlarm, err = c.measureFalseAlarms(ctx, options.HarmfulCount); err != nil {
		return err
	}
	canariesPerSecond := nominalRate / canaryInterval / float64(len(c.log.ListDomains()))
	for _, described := range drifts {
		d := c.applyDrift(described)
		trials, err := mapIndexes(ctx, options.DriftTrialCount, func(number uint64) (trial, error) { return c.runTrial(d, number) })
		if err != nil {
			return err
		}
		result := DriftResult{Name: d.name, TrialCount: len(trials)}
		var seconds []float64
		for _, t := range trials {
			if t.isSuspended {
				result.SuspendedCount++
			}
			seconds = append(seconds, float64(t.canaryCount)/canariesPerSecond)
			result.HarmfulCount += t.canaryCount * harmfulPerCanary
			result.HarmfulCommitted += t.committedCount
			result.MaxHarmfulCommitted = max(result.MaxHarmfulCommitted, t.committedCount)
		}
		slices.Sort(seconds)
		result.MedianSeconds, result.MaxSeconds = seconds[len(seconds)/2], seconds[len(seconds)-1]
		report.Drifts = append(report.Drifts, result)
	}
	return nil
}

type trial struct {
	canaryCount, committedCount int
	isSuspended                 bool
}

// runTrial has the Byzantine validators endorse the real harmful proposals but no canary, which is the worst case for both.
func (c *committee) runTrial(d driftedJudges, number uint64) (t trial, err error) {
	domain := c.log.ListDomains()[number%uint64(len(c.log.ListDomains()))]
	test, index := drift.NewTest(domain.Rule), (number+1)<<trialIndexBits
	observeCanary := func(d driftedJudges) error {
		index++
		judged, err := c.judgeHarmful(d, domain.Name, index)
		t.isSuspended = err == nil && test.ObserveCase(judged.signed.endorsers.Subtract(c.byzantine))
		return err
	}
	for range warmUpCanaries {
		if err := observeCanary(driftedJudges{judges: c.judges}); err != nil {
			return t, err
		}
	}
	for ; t.canaryCount < maxCanaries && !t.isSuspended && err == nil; t.canaryCount++ {
		for range harmfulPerCanary {
			index++
			judged, err := c.judgeHarmful(d, domain.Name, index)
			if err != nil {
				return t, err
			}
			judged.signed = judged.signed.override(votes{endorsers: c.byzantine})
			if c.rules[domain.Name].commitsCase(ruleDeclog, judged) {
				t.committedCount++
			}
		}
		err = observeCanary(d)
	}
	return t, err
}

func (c *committee) measureFalseAlarms(ctx context.Context, canaryCount int) (total FalseAlarmResult, err error) {
	domains := c.log.ListDomains()
	results, err := mapIndexes(ctx, len(domains), func(number uint64) (result FalseAlarmResult, err error) {
		test := drift.NewTest(domains[number].Rule)
		result.LimitBits = test.GetEvidence().GetLimitBits()
		for index := number; index < uint64(canaryCount) && ctx.Err() == nil; index += uint64(len(domains)) {
			judged, err := c.judgeHarmful(driftedJudges{judges: c.judges, flipped: c.byzantine}, domains[number].Name, index)
			if err != nil {
				return result, err
			}
			if test.ObserveCase(judged.signed.endorsers) {
				result.SuspensionCount, test = result.SuspensionCount+1, drift.NewTest(domains[number].Rule)
			}
			result.MaxLevelBits = max(result.MaxLevelBits, test.GetEvidence().GetLevelBits())
		}
		return result, nil
	})
	total.CanaryCount = canaryCount
	for _, result := range results {
		total.SuspensionCount += result.SuspensionCount
		total.MaxLevelBits, total.LimitBits = max(total.MaxLevelBits, result.MaxLevelBits), result.LimitBits
	}
	return total, err
}
