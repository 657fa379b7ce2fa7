package voting

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestValidatorIsLateWhileItLacksAttemptsThatAQuorumHasLongStored(t *testing.T) {
	t.Parallel()
	const validatorCount = 10
	var monitor lateMonitor
	var now time.Duration
	for _, step := range []struct {
		name                string
		blockCount          int
		round               time.Duration
		isUnavailable       bool
		lacking, expectLate validatorset.Set
	}{
		{"no quorum has stored", 40, 20 * time.Millisecond, true, validatorset.New(3), validatorset.New()},
		{"a short lag", 12, 20 * time.Millisecond, false, validatorset.New(3), validatorset.New()},
		{"a long lag", 1, 20 * time.Millisecond, false, validatorset.New(3), validatorset.New(3)},
		{"a short recovery", 24, 20 * time.Millisecond, false, validatorset.New(), validatorset.New(3)},
		{"a long recovery", 1, 20 * time.Millisecond, false, validatorset.New(), validatorset.New()},
		{"many lag", 20, 20 * time.Millisecond, false, validatorset.New(1, 2, 3), validatorset.New()},
		{"none lags", 40, 20 * time.Millisecond, true, validatorset.New(), validatorset.New()},
		{"three long rounds", 3, time.Second, false, validatorset.New(5), validatorset.New()},
		{"the fourth", 1, time.Second, false, validatorset.New(5), validatorset.New(5)},
	} {
		for range step.blockCount {
			now += step.round
			monitor.watchAttempt(signing.Digest{}, now)
			monitor.observeBlock(now, validatorCount, func(signing.Digest) (validatorset.Set, bool, bool) {
				return validatorset.NewRange(validatorCount).Subtract(step.lacking), true, !step.isUnavailable
			})
		}
		if monitor.late != step.expectLate || len(monitor.watched) > maxWatchedAttempts {
			t.Errorf("%s: late validators are %v with %d watched attempts, expected %v with at most %d",
				step.name, monitor.late, len(monitor.watched), step.expectLate, maxWatchedAttempts)
		}
	}
}

func TestLateMembersAreSkippedOnlyAsFarAsTheStageKeepsAReserve(t *testing.T) {
	t.Parallel()
	rule := genesistest.NewWithPanels(64, signingtest.Verifier{}).Log.ListDomains()[0].Rule
	panel, all := rule.Panels[0], validatorset.NewRange(64)
	var late validatorset.Set
	for _, lineage := range panel.Lineages {
		for validator := range lineage.Members.All() {
			late.Add(validator)
			break
		}
	}
	forecast := panelForecast{rule: rule, healthy: all, timely: all, prompt: all.Subtract(late), late: late}
	if stageIndex := forecast.predictStage(panel); stageIndex != 1 {
		t.Fatalf("the first stage is %d, expected 1", stageIndex)
	}
	stage, reserve := panel.Stages[1], (panel.Weight-panel.Threshold)*3/4
	var everSkipped validatorset.Set
	for draw := range uint32(8) {
		skipped := forecast.chooseSkipped(panel, 1, draw)
		if weight := rule.SumWeight(stage.Members.Subtract(skipped)); weight != stage.Threshold+reserve {
			t.Errorf("draw %d leaves the weight %d, expected %d", draw, weight, stage.Threshold+reserve)
		}
		everSkipped = everSkipped.Union(skipped)
	}
	if everSkipped != late {
		t.Errorf("the draws skip %v, expected %v", everSkipped, late)
	}
	for _, stageIndex := range []int{0, len(panel.Stages) - 1} { // Each lineage of the panel has only one spare member.
		if skipped := forecast.chooseSkipped(panel, stageIndex, 0); !skipped.IsEmpty() {
			t.Errorf("stage %d skips %v, expected none", stageIndex, skipped)
		}
	}
}

func TestRecoveredValidatorStaysUnreliableForAWhile(t *testing.T) {
	t.Parallel()
	const validatorCount, lateAt = 10, time.Second
	var monitor lateMonitor
	all := validatorset.NewRange(validatorCount)
	for _, step := range []struct {
		at                  time.Duration
		lacking, unreliable validatorset.Set
	}{
		{lateAt, validatorset.New(3), validatorset.New(3)},
		{lateAt + relapseTime, validatorset.New(), validatorset.New(3)},
		{lateAt + lateRecoveryTime + relapseTime, validatorset.New(1, 2), validatorset.New(1, 2)},
		{lateAt + 2*lateRecoveryTime + relapseTime, validatorset.New(4), validatorset.New(4)}, // Three are too many.
	} {
		if monitor.recordSample(step.at, validatorCount, all.Subtract(step.lacking)); monitor.unreliable != step.unreliable {
			t.Errorf("at %v the unreliable validators are %v, expected %v", step.at, monitor.unreliable, step.unreliable)
		}
	}
}
