package policy

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// buildZonedProfile gives the staged profile four zones with two members of each lineage, and stages of 37 of 48.
// Its first panel has the first two zones.
func buildZonedProfile() ([]*pb.Validator, *pb.Profile) {
	validators, profile := buildStagedProfile()
	for index, validator := range validators {
		validator.Zone = fmt.Sprint("z", index%8/2)
	}
	profile.ZoneStages = &pb.ZoneStageSet{ReachingCases: 1}
	for _, zone := range ListZones(validators) {
		profile.ZoneStages.Stages = append(profile.ZoneStages.Stages, &pb.ZoneStage{Members: validatorset.NewRange(64).Subtract(zone.Members).Encode(), Slack: 11})
	}
	return validators, profile
}

func requireZonedRule() *Rule {
	validators, profile := buildZonedProfile()
	return require.Value(NewRule(profile, validators, 5))
}

func TestNewRuleRejectsUnsafeZoneStages(t *testing.T) {
	for expectedText, edit := range map[string]func(*pb.ZoneStageSet){
		"0 zone stages":         func(z *pb.ZoneStageSet) { z.Stages = nil },
		"20 zone stages":        func(z *pb.ZoneStageSet) { z.Stages = slices.Repeat(z.Stages, 5) },
		"2 of 50000 harmful":    func(z *pb.ZoneStageSet) { z.ReachingCases = 2 },
		"exceed delta":          func(z *pb.ZoneStageSet) { z.ReachingCases = 1 << 63 },
		"index 64":              func(z *pb.ZoneStageSet) { z.Stages[1].Members = validatorset.New(64).Encode() },
		`the lineages ["l7"]`:   func(z *pb.ZoneStageSet) { z.Stages[1].Members = validatorset.NewRange(57).Encode() },
		"threshold is 32 of 48": func(z *pb.ZoneStageSet) { z.Stages[1].Slack = 16 },
		"t = 21 validators reach": func(z *pb.ZoneStageSet) {
			z.Stages[1] = &pb.ZoneStage{Members: selectFromLineages(0, 3).Encode(), Slack: 3}
		},
	} {
		validators, profile := buildZonedProfile()
		edit(profile.ZoneStages)
		_, err := NewRule(profile, validators, 5)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestZoneStageCommitsUnderEveryPanel(t *testing.T) {
	rule := requireZonedRule()
	endorsers := selectFromLineages(2, 5).Subtract(validatorset.New(2, 10, 18))
	withoutLineage := selectFromLineages(2, 6).Subtract(validatorset.NewRange(7))
	for _, panel := range append([]*Panel{nil}, rule.Panels...) {
		if result := rule.EvaluateTally(Tally{Endorsers: endorsers, Panel: panel}); result.Outcome != pb.Outcome_OUTCOME_COMMITTED || result.Stage != rule.ListZoneStages()[0] {
			t.Errorf("37 endorsers under panel %d give %+v, expected a commit in the first zone stage", panel.GetNumber(), result)
		}
		for _, tooFew := range []validatorset.Set{endorsers.Subtract(validatorset.New(26)), withoutLineage} {
			if rule.EvaluateTally(Tally{Endorsers: tooFew, Panel: panel, IsPastDeadline: true}).Outcome == pb.Outcome_OUTCOME_COMMITTED {
				t.Errorf("%b commit under panel %d, below the threshold or a minimum", tooFew[0], panel.GetNumber())
			}
		}
	}
}

func TestZoneStageToleratesTheWholeRejectionBudget(t *testing.T) {
	rule, liars := requireZonedRule(), validatorset.New(2, 3, 4, 5)
	if result := rule.EvaluateTally(Tally{Endorsers: selectFromLineages(2, 6).Subtract(liars), Rejecters: liars}); result.Outcome != pb.Outcome_OUTCOME_COMMITTED {
		t.Errorf("4 liars in one lineage give %+v, expected a commit, because r_l is 5", result)
	}
}

func TestReachCoversTheZoneStages(t *testing.T) {
	rule, wrong := requireZonedRule(), selectFromLineages(2, 4)
	if reach := rule.MeasureReach(rule.Panels, wrong); reach != rule.TotalWeight {
		t.Errorf("reach is %d although 5 liars complete a zone stage, expected %d", reach, rule.TotalWeight)
	}
	if wrong.Remove(2); rule.MeasureReach(rule.Panels, wrong) == rule.TotalWeight {
		t.Error("31 wrong endorsements reach a stage, expected none")
	}
}

func TestZoneStageWaitsForALineageThatItLacks(t *testing.T) {
	validators, profile := buildStagedProfile()
	profile.Lineages[7].Minimum = 0
	rule, others := AssembleRule(profile, requireWeights(t, validators, 5, Billion)), validatorset.NewRange(56)
	require.NoError(t, rule.SetZoneStages([]*pb.ZoneStage{{Members: others.Encode(), Slack: 10}}))
	for outstanding, expected := range map[validatorset.Set]pb.Outcome{rule.Lineages[7].Members: pb.Outcome_OUTCOME_UNSPECIFIED, {}: pb.Outcome_OUTCOME_COMMITTED} {
		if actual := rule.EvaluateTally(Tally{Endorsers: others, Outstanding: outstanding}).Outcome; actual != expected {
			t.Errorf("outcome with %d outstanding members is %v, expected %v", outstanding.Count(), actual, expected)
		}
	}
}

func TestCanDecideCountsOnAnyStage(t *testing.T) {
	rule := requireZonedRule()
	for name, test := range map[string]struct {
		validators     validatorset.Set
		waivedLineage  string
		canDecide      bool
		expectedMargin int64
	}{
		"all":             {validatorset.NewRange(64), "", true, 15},
		"three zones":     {selectFromLineages(2, 6), "", true, 11},
		"a panel":         {selectFromLineages(4, 4), "", true, 4},
		"no panel":        {selectFromLineages(2, 4), "", false, -5},
		"without lineage": {validatorset.NewRange(56), "", false, 7},
		"waived lineage":  {validatorset.NewRange(56), "l7", true, 7},
	} {
		if canDecide, margin := rule.CanDecide(test.validators, test.waivedLineage), rule.GetMargin(test.validators); canDecide != test.canDecide || margin != test.expectedMargin {
			t.Errorf("%s: CanDecide is %t and GetMargin is %d, expected %t and %d", name, canDecide, margin, test.canDecide, test.expectedMargin)
		}
	}
}

func TestCheckZoneLossNamesTheCause(t *testing.T) {
	validators, profile := buildZonedProfile()
	zone := ListZones(validators)[0]
	require.NoError(t, CheckZoneLoss(zone, validators, nil))
	require.NoError(t, CheckZoneLoss(zone, validators, requireZonedRule()))
	profile.ZoneStages = nil
	require.ErrorContains(t, CheckZoneLoss(zone, validators, require.Value(NewRule(profile, validators, 5))), "no stage without the zone")
	for _, rule := range []*Rule{nil, requireZonedRule()} {
		require.ErrorContains(t, CheckZoneLoss(Zone{Members: validatorset.NewRange(22)}, validators, rule), "42 validators remain and ordering needs 43")
		require.ErrorContains(t, CheckZoneLoss(Zone{Members: validatorset.NewRange(7)}, validators, rule), `1 of the 8 members of lineage "l0" remain`)
	}
}

func TestCheckCalibratableRefusesADominantFaultDomain(t *testing.T) {
	validators, _ := buildStagedProfile()
	require.NoError(t, CheckCalibratable(validators, 5))
	for _, validator := range validators[:53] {
		validator.Sources = []string{"wiki"}
	}
	require.NoError(t, CheckCalibratable(validators, 5))
	validators[53].Sources = []string{"wiki"}
	require.ErrorContains(t, CheckCalibratable(validators, 5), "at least 60 and liveness one of at most 59")
}
