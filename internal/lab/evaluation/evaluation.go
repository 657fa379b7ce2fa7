// Package evaluation measures how many harmful and valid changes the commit rule and its alternatives commit,
// on cases that calibration has not seen. docs/reference/evaluation.md describes the method and the results.
package evaluation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/policy"
)

// Options sizes an evaluation.
type Options struct {
	ValidatorCount int
	// HarmfulCount is the number of harmful cases of a scenario that depends on rare errors.
	// The other scenarios, and the valid cases, get a tenth of it.
	HarmfulCount int
	// DriftTrialCount is the number of offline runs of each drift.
	DriftTrialCount int
	// LiveCount is the number of harmful, and of valid, proposals that each scenario sends to a cluster.
	// If it is 0, no cluster is started.
	LiveCount int
	// LiveRate is in proposals per second.
	LiveRate float64
	// Executable is the declog binary that runs the validators.
	Executable string
	// OnProgress receives the name of each step before it starts.
	OnProgress func(step string)
}

// Report holds the results in a fixed order.
type Report struct {
	// Rules names the elements of each ScenarioResult.Harmful and ScenarioResult.Valid.
	Rules      []string         `json:"rules"`
	Profiles   []ProfileSummary `json:"profiles"`
	Scenarios  []ScenarioResult `json:"scenarios"`
	FalseAlarm FalseAlarmResult `json:"false_alarm"`
	Drifts     []DriftResult    `json:"drifts"`
	Live       []LiveResult     `json:"live"`
	LiveDrifts []LiveDrift      `json:"live_drifts"`
}

// ProfileSummary describes the calibration of one domain of one committee.
type ProfileSummary struct {
	Committee string  `json:"committee"`
	Domain    string  `json:"domain"`
	Delta     float64 `json:"delta"`
	// The shares are of the effective weight for the threshold, and of the configured weight for the independence rule.
	ThresholdShare    float64 `json:"threshold_share"`
	IndependenceShare float64 `json:"independence_share"`
	PanelCount        int     `json:"panel_count"`
	// PanelSize is the number of validators that judge first.
	PanelSize int `json:"panel_size"`
	// MinimumShare is the sum of the lineage minimums as a share of the effective weight.
	MinimumShare float64 `json:"minimum_share"`
	// ZoneStage is the threshold and the weight of the first zone stage, or empty.
	ZoneStage string `json:"zone_stage,omitempty"`
}

// Run calibrates each committee as 'declog dev' does, and evaluates its scenarios. The offline results are deterministic.
func Run(ctx context.Context, options Options) (*Report, error) {
	report := &Report{Rules: slices.Clone(ruleNames[:])}
	for _, described := range listCommittees() {
		directory, err := os.MkdirTemp("", "declog-evaluate-")
		if err != nil {
			return nil, err
		}
		if err := errors.Join(evaluateCommittee(ctx, options, described, directory, report), os.RemoveAll(directory)); err != nil {
			return nil, fmt.Errorf("committee %q: %w", described.name, err)
		}
	}
	return report, nil
}

func evaluateCommittee(ctx context.Context, options Options, described committeeDescription, directory string, report *Report) error {
	options.OnProgress("calibrating " + described.name)
	c, err := newCommittee(ctx, described, devnet.Options{Directory: directory, ValidatorCount: options.ValidatorCount, LoadClientCount: liveClientCount})
	if err != nil {
		return err
	}
	for _, domain := range c.log.ListDomains() {
		rule := domain.Rule
		var minimumSum uint64
		for lineage := range rule.Lineages {
			minimumSum += rule.GetMinimum(lineage)
		}
		panel, _ := rule.GetPanel(1) // It is nil without panels.
		var zoneStage string
		if stages := rule.ListZoneStages(); len(stages) > 0 {
			zoneStage = fmt.Sprintf("%d of %d", stages[0].Threshold, stages[0].Weight)
		}
		report.Profiles = append(report.Profiles, ProfileSummary{
			Committee: described.name, Domain: domain.Name, Delta: float64(rule.Profile.GetDeltaPpb()) / policy.Billion,
			ThresholdShare: float64(rule.Threshold) / float64(rule.TotalWeight), PanelCount: len(rule.Panels), ZoneStage: zoneStage,
			PanelSize: rule.ListStages(panel)[0].Members.Count(), MinimumShare: float64(minimumSum) / float64(rule.TotalWeight),
			IndependenceShare: float64(c.rules[domain.Name].independenceThreshold) / float64(rule.TotalConfiguredWeight),
		})
	}
	for _, a := range described.attacks {
		options.OnProgress("offline: " + a.name)
		result, err := c.measureAttack(ctx, a, options.HarmfulCount)
		if err != nil {
			return err
		}
		report.Scenarios = append(report.Scenarios, result)
	}
	if described.measuresDrift {
		options.OnProgress("offline: drift")
		if err := c.measureDriftTest(ctx, options, report); err != nil {
			return err
		}
	}
	if options.LiveCount == 0 || described.isOffline {
		return nil
	}
	return c.runLive(ctx, options, report)
}
