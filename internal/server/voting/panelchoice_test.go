package voting

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestPanelMonitor(t *testing.T) {
	buildActivity := func(commitCount, widenedCount int, missing ...int) ledger.PanelActivity {
		absent := validatorset.New(missing...)
		return ledger.PanelActivity{CommitCount: commitCount, Endorsers: validatorset.NewRange(64).Subtract(absent), Missing: slices.Repeat([]validatorset.Set{absent}, widenedCount)}
	}
	var monitor panelMonitor
	for _, step := range []struct {
		name     string
		activity ledger.PanelActivity
		suspects validatorset.Set
	}{
		{"slow members of panels that commit", buildActivity(10, 0, 0, 1), validatorset.New()},
		{"two misses", buildActivity(10, 2, 0, 1), validatorset.New()},
		{"three misses", buildActivity(10, 1, 0, 1), validatorset.New(0, 1)},
		{"one of the suspects endorses", buildActivity(suspicionCommitCount-1, 0, 0), validatorset.New(0)},
		{"the suspicion expires", buildActivity(1, 0, 0), validatorset.New()},
	} {
		if monitor.observeActivity(step.activity); monitor.suspects != step.suspects {
			t.Errorf("%s: suspects are %v, expected %v", step.name, monitor.suspects, step.suspects)
		}
	}
}

func TestPanelIsDrawnAmongTheHealthiest(t *testing.T) {
	const drawCount = 4000
	rule, random := genesistest.NewWithPanels(64, signingtest.Verifier{}).Log.ListDomains()[0].Rule, rand.New(rand.NewPCG(1, 2))
	for _, absent := range []validatorset.Set{{}, validatorset.NewRange(5)} {
		forecast, counts := panelForecast{rule: rule, healthy: validatorset.NewRange(64).Subtract(absent)}, map[uint32]int{}
		for range drawCount {
			counts[forecast.choosePanel(random).Number]++
		}
		for _, panel := range rule.Panels {
			expected := 0
			if 2*rule.SumWeight(panel.Members.Intersect(absent)) <= panel.Weight-panel.Threshold {
				expected = drawCount / len(counts)
			}
			if count := counts[panel.Number]; count < expected*3/4 || count > expected*5/4 {
				t.Errorf("with %d validators absent, panel %d was chosen %d times, expected about %d", absent.Count(), panel.Number, count, expected)
			}
		}
	}
}
