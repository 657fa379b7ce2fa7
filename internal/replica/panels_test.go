package replica

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/ledger"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestPanelMonitor(t *testing.T) {
	// The first panel has validators 0 to 23, and a slack of 2.
	rule, everyone := genesistest.NewWithPanels(64, signingtest.Verifier{}).Log.ListDomains()[0].Rule, validatorset.NewRange(64)
	buildActivity := func(commitCount, widenedCount int, missing ...int) ledger.PanelActivity {
		absent := validatorset.New(missing...)
		return ledger.PanelActivity{CommitCount: commitCount, Endorsers: everyone.Subtract(absent), Missing: slices.Repeat([]validatorset.Set{absent}, widenedCount)}
	}
	var monitor panelMonitor
	for _, step := range []struct {
		name         string
		activity     ledger.PanelActivity
		unresponsive validatorset.Set
		isReliable   bool
	}{
		{"one unresponsive member", buildActivity(10, 0), validatorset.New(0, 24, 25), true},
		{"two unresponsive members", buildActivity(10, 0), validatorset.New(0, 1), false},
		{"two misses", buildActivity(10, 2, 0, 1), validatorset.Set{}, true},
		{"three misses", buildActivity(10, 1, 0, 1), validatorset.Set{}, false},
		{"one of the suspects endorses", buildActivity(10, 0, 0), validatorset.Set{}, true},
		{"a fifth of the commits is widened", buildActivity(1000, 200), validatorset.Set{}, true},
		{"a third of the commits is widened", buildActivity(900, 300), validatorset.Set{}, false},
		{"widenings have stopped", buildActivity(32, 0), validatorset.Set{}, true},
	} {
		monitor.observeActivity(step.activity)
		if isReliable := monitor.isReliable(rule, rule.Panels[0], everyone.Subtract(step.unresponsive)); isReliable != step.isReliable {
			t.Errorf("%s: isReliable is %t, expected %t", step.name, isReliable, step.isReliable)
		}
	}
}
