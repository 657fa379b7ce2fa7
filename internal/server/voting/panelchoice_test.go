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
	dissent := ledger.PanelActivity{CommitCount: 1, Dissenters: validatorset.New(7)}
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
		{"one dissent", dissent, validatorset.New()},
		{"two dissents", dissent, validatorset.New()},
		{"three dissents", dissent, validatorset.New(7)},
	} {
		if monitor.observeActivity(step.activity); monitor.suspects != step.suspects {
			t.Errorf("%s: suspects are %v, expected %v", step.name, monitor.suspects, step.suspects)
		}
	}
}

func TestValidatorLagsAfterThreeLateAcknowledgements(t *testing.T) {
	var monitor panelMonitor
	for index, step := range []struct{ isLate, isLagging bool }{{true, false}, {true, false}, {false, false}, {true, false}, {true, false}, {true, true}, {false, false}} {
		acknowledgers := validatorset.NewRange(4)
		if step.isLate {
			acknowledgers.Remove(2)
		}
		monitor.observeAcknowledgers(acknowledgers, 4)
		if monitor.observeAcknowledgers(validatorset.Set{}, 4); (monitor.lagging == validatorset.New(2)) != step.isLagging || monitor.lagging.Count() > 1 {
			t.Errorf("block %d: lagging validators are %v, expected validator 2 to lag: %t", index, monitor.lagging, step.isLagging)
		}
	}
}

func TestValidatorIsSilentAfterTwoBlocksWithoutItsBallot(t *testing.T) {
	var monitor panelMonitor
	committee, others := genesistest.New(4, signingtest.Verifier{}).Log.Committee, validatorset.New(0, 1, 3)
	for index, step := range []struct{ authors, silent validatorset.Set }{
		{validatorset.New(0), validatorset.New()},
		{validatorset.New(0), validatorset.New()},
		{others, validatorset.New()},
		{others, validatorset.New(2)},
		{validatorset.New(), validatorset.New(2)},
		{validatorset.New(2), validatorset.New()},
		{others, validatorset.New()},
	} {
		if monitor.observeAuthors(step.authors, committee); monitor.silent != step.silent {
			t.Errorf("block %d: silent validators are %v, expected %v", index, monitor.silent, step.silent)
		}
	}
}

func TestChosenStagesHaveAReserveAndSpreadTheLoad(t *testing.T) {
	const drawCount = 4000
	rule, random := genesistest.NewWithPanels(64, signingtest.Verifier{}).Log.ListDomains()[0].Rule, rand.New(rand.NewPCG(1, 2))
	for _, absent := range []validatorset.Set{{}, validatorset.NewRange(5), validatorset.New(0, 9, 18, 27, 36, 45, 54, 63)} {
		healthy := validatorset.NewRange(64).Subtract(absent)
		forecast := panelForecast{rule: rule, healthy: healthy, timely: healthy}
		var askedCounts [64]int
		for range drawCount {
			panel := forecast.choosePanel(random.Uint32())
			stage := panel.Stages[forecast.predictStage(panel)]
			if weight := rule.SumWeight(stage.Members.Intersect(healthy)); weight <= stage.Threshold || absent.IsEmpty() && stage != panel.Stage || stage.Members.Count() == 64 {
				t.Fatalf("with %d validators absent, the stage has %d members and the healthy weight %d for the threshold %d", absent.Count(), stage.Members.Count(), weight, stage.Threshold)
			}
			for validator := range stage.Members.All() {
				askedCounts[validator]++
			}
		}
		if count := slices.Max(askedCounts[:]); count == drawCount {
			t.Errorf("with %d validators absent, one validator judges all %d proposals", absent.Count(), count)
		}
	}
}

func TestCheckersAreTakenFromTheFirstCandidateSets(t *testing.T) {
	log := genesistest.New(64, signingtest.Verifier{}).Log
	timely, readers := validatorset.New(3, 20), validatorset.NewRange(32)
	for draw := range uint32(64) {
		checkers := ChooseCheckers(log, draw, timely, readers)
		if checkers.Count() != log.ByzantineCount+spareCheckerCount || !timely.Subtract(checkers).IsEmpty() || !checkers.Subtract(readers).IsEmpty() {
			t.Fatalf("checkers are %b, expected %d readers that include %b", checkers[0], log.ByzantineCount+spareCheckerCount, timely[0])
		}
	}
}

func TestCheckersAreSpreadOverLineagesAndValidators(t *testing.T) {
	log := genesistest.New(64, signingtest.Verifier{}).Log
	assignmentCounts := make([]int, 64)
	for draw := range uint32(64) {
		checkers, lineages := ChooseCheckers(log, draw, validatorset.NewRange(64)), map[string]bool{}
		for validator := range checkers.All() {
			assignmentCounts[validator]++
			lineages[log.Validators[validator].GetLineage()] = true
		}
		if checkers.Count() != 8 || len(lineages) != 8 {
			t.Fatalf("draw %d gives %d checkers from %d lineages, expected 8 from 8", draw, checkers.Count(), len(lineages))
		}
	}
	if slices.Min(assignmentCounts) != 8 || slices.Max(assignmentCounts) != 8 {
		t.Fatalf("assignments per validator are %v, expected 8", assignmentCounts)
	}
}
