package voting

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestStragglerMonitor(t *testing.T) {
	committee, all := genesistest.New(64, signingtest.Verifier{}).Log.Committee, validatorset.NewRange(64)
	slow := validatorset.New(3, 40)
	var monitor stragglerMonitor
	for _, step := range []struct {
		name       string
		blockCount int
		getLate    func(block int) validatorset.Set
		expected   validatorset.Set
	}{
		{"one pause of three blocks", 3, func(int) validatorset.Set { return slow }, validatorset.New()},
		{"late in every second block", 100, func(block int) validatorset.Set {
			return []validatorset.Set{slow, {}}[block%2]
		}, slow},
		{"recovered", 40, func(int) validatorset.Set { return validatorset.Set{} }, validatorset.New()},
		{"each is late in turn", 100, func(block int) validatorset.Set {
			return validatorset.NewRange(block%4*16 + 16).Subtract(validatorset.NewRange(block % 4 * 16))
		}, validatorset.New()},
		{"no quorum has content", 100, func(int) validatorset.Set { return all }, validatorset.New()},
	} {
		for block := range step.blockCount {
			timely := all.Subtract(step.getLate(block))
			monitor.observeAuthors(timely, committee)
			monitor.observeAcknowledgers(timely, 64)
		}
		if monitor.stragglers != step.expected {
			t.Errorf("%s: stragglers are %v, expected %v", step.name, monitor.stragglers, step.expected)
		}
	}
	for range 100 {
		monitor.observeAcknowledgers(validatorset.NewRange(43), 64)
	}
	if count := monitor.stragglers.Count(); count*maxLaggingDivisor > 64 {
		t.Errorf("a distant third gives %d stragglers, expected at most a fifth of 64", count)
	}
}

func TestStragglersWidenTheFirstStageByAtMostOneStep(t *testing.T) {
	rule, all := genesistest.NewWithPanels(64, signingtest.Verifier{}).Log.ListDomains()[0].Rule, validatorset.NewRange(64)
	panel := rule.Panels[0]
	for _, test := range []struct {
		name     string
		prompt   validatorset.Set
		expected int
	}{
		{"no straggler", all, 0},
		{"stragglers outside the panel", panel.Members, 0},
		{"the whole panel straggles", all.Subtract(panel.Members), 1},
		{"slow judges", validatorset.Set{}, 0},
	} {
		forecast := panelForecast{rule: rule, healthy: all, timely: all, prompt: test.prompt}
		if actual := forecast.predictStage(panel); actual != test.expected {
			t.Errorf("%s: stage index is %d, expected %d", test.name, actual, test.expected)
		}
	}
}
