package policy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// buildStagedProfile returns the upgraded panel profile, with minimums of 2, whose panels widen to 33 of 40.
func buildStagedProfile() ([]*pb.Validator, *pb.Profile) {
	validators, profile := buildPanelProfile()
	profile = require.Value(require.Value(NewRule(profile, validators, 5)).UpgradeProfile())
	profile.Panels.Steps = []*pb.WideningStep{{Members: [][]byte{selectFromLineages(0, 5).Encode(), selectFromLineages(3, 5).Encode()}, Slack: 7}}
	return validators, profile
}

func TestNewRuleRejectsUnsafeMinimumsAndSteps(t *testing.T) {
	for expectedText, edit := range map[string]func(*pb.Profile){
		"minimum 1, expected 2 to 7": func(p *pb.Profile) { p.Lineages[3].Minimum = 1 },
		"minimum 8, expected 2 to 7": func(p *pb.Profile) { p.Lineages[3].Minimum = 8 },
		"minimum 2, expected 0 to 0": func(p *pb.Profile) { p.Version = Version1 },
		"no spare member":            func(p *pb.Profile) { p.Lineages[3].Minimum = 4 },
		"unusable_remainder has 1": func(p *pb.Profile) {
			p.Lineages[3].UnusableRemainder = &pb.Histogram{Weights: []uint64{3}, Counts: []uint64{1}}
		},
		"has 1 bitmaps":         func(p *pb.Profile) { p.Panels.Steps[0].Members = p.Panels.Steps[0].Members[:1] },
		"no proper superset":    func(p *pb.Profile) { slices.Reverse(p.Panels.Steps[0].Members) },
		"threshold is 26 of 40": func(p *pb.Profile) { p.Panels.Steps[0].Slack = 14 },
		"5 widening steps":      func(p *pb.Profile) { p.Panels.Steps = slices.Repeat(p.Panels.Steps, 5) },
	} {
		validators, profile := buildStagedProfile()
		edit(profile)
		_, err := NewRule(profile, validators, 5)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestDeriveMinimum(t *testing.T) {
	for _, test := range []struct {
		memberWeights  []uint32
		byzantineCount int
		// unusableCount of 1,000 valid cases have unusableWeight in the remainder.
		unusableWeight, unusableCount, expected uint64
	}{
		{slices.Repeat([]uint32{1}, 8), 5, 3, 5, 2},
		{slices.Repeat([]uint32{1}, 8), 5, 2, 6, 1},
		{slices.Repeat([]uint32{1}, 8), 5, 3, 6, 0},
		{[]uint32{9, 5, 3, 2}, 1, 2, 100, 5},
		{[]uint32{9, 5, 3, 2}, 2, 2, 100, 3},
		{[]uint32{1}, 0, 1, 1, 0},
	} {
		weights := requireWeights(t, buildValidators(test.memberWeights), test.byzantineCount, Billion)
		histogram := &pb.Histogram{Weights: []uint64{0, test.unusableWeight}, Counts: []uint64{1000 - test.unusableCount, test.unusableCount}}
		if actual := weights.deriveMinimum(weights.Lineages[0], histogram); actual != test.expected {
			t.Errorf("minimum of %+v is %d", test, actual)
		}
	}
}

func TestUpgradeProfileDropsPanelsWithoutSpareMembers(t *testing.T) {
	validators, profile := buildPanelProfile()
	profile.Panels.Members[0] = selectFromLineages(0, 4).Subtract(validatorset.New(0, 1)).Encode()
	rule := require.Value(NewRule(require.Value(require.Value(NewRule(profile, validators, 5)).UpgradeProfile()), validators, 5))
	if len(rule.Panels) != 0 || rule.GetMinimum(0) != 2 || rule.Threshold != 49 || !rule.IsInForce(999) || rule.IsInForce(1000) {
		t.Errorf("upgraded profile is %v, expected minimums of 2, no panels, and the same threshold and expiry", rule.Profile)
	}
}

func TestSilentLineageBlocksACommitUnlessWaived(t *testing.T) {
	validators, profile := buildStagedProfile()
	rule := require.Value(NewRule(profile, validators, 5))
	silent := rule.Lineages[7].Members
	for name, test := range map[string]struct {
		tally    Tally
		expected pb.Outcome
	}{
		"outstanding":            {Tally{Outstanding: silent}, pb.Outcome_OUTCOME_UNSPECIFIED},
		"unresponsive":           {Tally{}, pb.Outcome_OUTCOME_UNSPECIFIED},
		"past the deadline":      {Tally{IsPastDeadline: true}, pb.Outcome_OUTCOME_ESCALATED},
		"abstained":              {Tally{Abstainers: silent}, pb.Outcome_OUTCOME_ESCALATED},
		"another lineage waived": {Tally{IsPastDeadline: true, WaivedLineage: "l6"}, pb.Outcome_OUTCOME_ESCALATED},
		"waived":                 {Tally{Outstanding: silent, WaivedLineage: "l7"}, pb.Outcome_OUTCOME_COMMITTED},
	} {
		test.tally.Endorsers, test.tally.Panel = validatorset.NewRange(64).Subtract(silent), rule.Panels[1]
		result := rule.EvaluateTally(test.tally)
		isMissed := result.Reason == pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM && slices.Equal(result.Lineages, []string{"l7"})
		if result.Outcome != test.expected || isMissed != (test.expected == pb.Outcome_OUTCOME_ESCALATED) {
			t.Errorf("%s: result is %+v, expected %v", name, result, test.expected)
		}
		if allocations := testing.AllocsPerRun(10, func() { rule.EvaluateTally(test.tally) }); allocations != 0 && !isMissed {
			t.Errorf("%s: EvaluateTally made %v allocations, expected none", name, allocations)
		}
	}
}

func TestSplitVoteEscalatesOnceNoVoteCanChangeTheOutcome(t *testing.T) {
	validators, profile := buildStagedProfile()
	rule := require.Value(NewRule(profile, validators, 5)) // 49 endorsements commit, and 16 rejections refuse.
	for name, test := range map[string]struct {
		endorserCount, rejecterCount, abstainerCount int
		expected                                     pb.Outcome
	}{
		"all have answered":                    {48, 15, 1, pb.Outcome_OUTCOME_ESCALATED},
		"the unresponsive cannot matter":       {40, 7, 9, pb.Outcome_OUTCOME_ESCALATED},
		"an unresponsive validator may commit": {48, 7, 8, pb.Outcome_OUTCOME_UNSPECIFIED},
		"an unresponsive validator may refuse": {46, 15, 2, pb.Outcome_OUTCOME_UNSPECIFIED},
	} {
		var tally Tally
		for rank := range test.endorserCount + test.rejecterCount + test.abstainerCount {
			switch validator := slices.Collect(rule.Lineages[rank%8].Members.All())[rank/8]; {
			case rank < test.endorserCount:
				tally.Endorsers.Add(validator)
			case rank < test.endorserCount+test.rejecterCount:
				tally.Rejecters.Add(validator)
			default:
				tally.Abstainers.Add(validator)
			}
		}
		if result := rule.EvaluateTally(tally); result.Outcome != test.expected {
			t.Errorf("%s: result is %+v, expected %v", name, result, test.expected)
		}
	}
}

// drawStagedRule returns a rule with random weights, budgets and minimums, and a tally with only a panel and a waiver.
func drawStagedRule(t *testing.T, random *rand.Rand) (*Rule, Tally) {
	drawn, validators, _ := drawPanelRule(t, random)
	drawn.Profile.Version = Version
	for index, lineage := range drawn.Lineages {
		drawn.Profile.Lineages[index].Minimum = random.Uint64N(drawn.GetMaxMinimum(lineage.Members) + 1)
	}
	rule := AssembleRule(drawn.Profile, drawn.Weights)
	var tally Tally
	var stages []*Stage
	var members validatorset.Set
	for range random.IntN(3) {
		members = members.Union(validatorset.Set{random.Uint64() | random.Uint64()}).Intersect(validatorset.NewRange(len(validators)))
		stages = append(stages, rule.buildStage(members, rule.SumWeight(members)*3/4+1))
		tally.Panel = rule.NewPanel(1, stages...)
	}
	if random.IntN(3) == 0 {
		tally.WaivedLineage = rule.Lineages[random.IntN(len(rule.Lineages))].Name
	}
	return rule, tally
}

func TestCommitConditionIsMonotone(t *testing.T) {
	random, metCount := rand.New(rand.NewPCG(8, 8)), 0
	for range 150 {
		rule, tally := drawStagedRule(t, random)
		for _, endorsers := range listSubsets(len(rule.effective), len(rule.effective)) {
			if !rule.MeetsCommitCondition(endorsers, tally.Panel, tally.WaivedLineage) {
				continue
			}
			metCount++
			for added := range rule.effective {
				if !rule.MeetsCommitCondition(endorsers.Union(validatorset.New(added)), tally.Panel, tally.WaivedLineage) {
					t.Fatalf("%v: endorsers %b meet the condition only without validator %d", rule.Profile, endorsers[0], added)
				}
			}
		}
	}
	if metCount < 1000 {
		t.Errorf("only %d sets of endorsers met the condition", metCount)
	}
}

// evaluateFinalReference restates the decision table of docs/reference/commit-rule.md past the deadline, validator by validator.
func evaluateFinalReference(rule *Rule, tally Tally) (outcome pb.Outcome, reason pb.EscalationReason, lineages []string) {
	sumCommon := func(weights []uint64, sets ...validatorset.Set) (sum uint64) {
		for validator, weight := range weights {
			if !slices.ContainsFunc(sets, func(set validatorset.Set) bool { return !set.Contains(validator) }) {
				sum += weight
			}
		}
		return sum
	}
	listFailures := func(members validatorset.Set) (dissenting, lacking []string) {
		for index, lineage := range rule.Lineages {
			stated, part := rule.Profile.Lineages[index], lineage.Members.Intersect(members)
			if sumCommon(rule.effective, part, tally.Rejecters)*lineage.Weight > stated.RejectionBudget*sumCommon(rule.effective, part) {
				dissenting = append(dissenting, lineage.Name)
			}
			if sumCommon(rule.effective, part, tally.Endorsers) < stated.Minimum && lineage.Name != tally.WaivedLineage {
				lacking = append(lacking, lineage.Name)
			}
		}
		return dissenting, lacking
	}
	var hasThreshold, hasPassed bool
	for _, stage := range rule.ListStages(tally.Panel) {
		if dissenting, lacking := listFailures(stage.Members); sumCommon(rule.effective, stage.Members, tally.Endorsers) >= stage.Threshold {
			hasThreshold, hasPassed = true, hasPassed || len(dissenting)+len(lacking) == 0
		}
	}
	escalated := pb.Outcome_OUTCOME_ESCALATED
	switch dissenting, lacking := listFailures(validatorset.NewRange(len(rule.effective))); {
	case sumCommon(rule.effective, tally.Rejecters)+rule.Threshold > rule.TotalWeight:
		return pb.Outcome_OUTCOME_REFUSED, 0, nil
	case hasThreshold && dissenting != nil:
		return escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT, dissenting
	case hasPassed:
		return pb.Outcome_OUTCOME_COMMITTED, 0, nil
	case hasThreshold && lacking != nil:
		return escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM, lacking
	case sumCommon(rule.configured, tally.Endorsers)*rule.TotalWeight >= rule.Threshold*rule.TotalConfiguredWeight:
		return escalated, pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET, rule.listLineages(func(index int) bool { return rule.Lineages[index].IsScaled })
	default:
		return escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE, slices.Compact(slices.Sorted(slices.Values(slices.Concat(dissenting, lacking))))
	}
}

func TestEvaluateTallyMatchesReference(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(9, 9)), map[string]int{}
	for range 1000 {
		rule, pinned := drawStagedRule(t, random)
		for range 100 {
			tally, unresponsive := pinned, validatorset.Set{}
			for validator := range rule.effective {
				[]*validatorset.Set{&tally.Endorsers, &tally.Rejecters, &tally.Abstainers, &tally.Outstanding, &unresponsive}[max(random.IntN(16)-11, 0)].Add(validator)
			}
			outcome, reason, lineages := evaluateFinalReference(rule, tally)
			counts[outcome.String()+reason.String()]++
			if outcome == pb.Outcome_OUTCOME_COMMITTED && !rule.MeetsCommitCondition(tally.Endorsers, tally.Panel, tally.WaivedLineage) {
				t.Fatalf("%v: %+v commits without the commit condition", rule.Profile, tally)
			}
			awaitsZeroMinimum := rule.containsLineage(func(index int) bool {
				return rule.GetMinimum(index) == 0 && !rule.Lineages[index].Members.Intersect(tally.Outstanding).IsEmpty()
			})
			for _, tally.IsPastDeadline = range []bool{false, true} {
				result := rule.EvaluateTally(tally)
				if result.Outcome == pb.Outcome_OUTCOME_UNSPECIFIED && !tally.IsPastDeadline && (outcome == pb.Outcome_OUTCOME_ESCALATED || awaitsZeroMinimum) {
					continue
				}
				if result.Outcome != outcome || result.Reason != reason || !slices.Equal(result.Lineages, lineages) {
					t.Fatalf("%v with %+v: result is %+v, expected %v, %v and %q", rule.Profile, tally, result, outcome, reason, lineages)
				}
			}
		}
	}
	if len(counts) != 6 {
		t.Errorf("the tallies reached %v, expected a commit, a refusal and four reasons to escalate", counts)
	}
}

func TestProposalThatCanStillCommitDoesNotEscalateBeforeItsDeadline(t *testing.T) {
	random, escalationCount := rand.New(rand.NewPCG(10, 10)), 0
	for range 300 {
		rule, pinned := drawStagedRule(t, random)
		for range 100 {
			tally, unresponsive := pinned, validatorset.Set{}
			for validator := range rule.effective {
				[]*validatorset.Set{&tally.Endorsers, &tally.Rejecters, &tally.Abstainers, &tally.Outstanding, &unresponsive}[max(random.IntN(12)-7, 0)].Add(validator)
			}
			if rule.EvaluateTally(tally).Outcome != pb.Outcome_OUTCOME_ESCALATED {
				continue
			}
			escalationCount++
			completed := tally
			completed.Endorsers = tally.Endorsers.Union(tally.Outstanding).Union(unresponsive)
			if outcome, _, _ := evaluateFinalReference(rule, completed); outcome == pb.Outcome_OUTCOME_COMMITTED {
				t.Fatalf("%v: %+v escalates, but commits once the other validators endorse", rule.Profile, tally)
			}
		}
	}
	if escalationCount < 1000 {
		t.Errorf("%d tallies escalated, expected at least 1000", escalationCount)
	}
}

func TestCommitWaitsForTheResponsiveMembersOfALineageWithoutMinimum(t *testing.T) {
	validators, profile := buildStagedProfile()
	profile.Lineages[7].Minimum, profile.Lineages[7].UnusableRemainder = 0, &pb.Histogram{Weights: []uint64{3}, Counts: []uint64{50_000}}
	rule := require.Value(NewRule(profile, validators, 5))
	slow := rule.Lineages[7].Members
	for _, panel := range []*Panel{nil, rule.Panels[0]} {
		for outstanding, expected := range map[validatorset.Set]pb.Outcome{slow: pb.Outcome_OUTCOME_UNSPECIFIED, {}: pb.Outcome_OUTCOME_COMMITTED} {
			tally := Tally{Endorsers: rule.ListStages(panel)[0].Members.Subtract(slow), Outstanding: outstanding, Panel: panel}
			if result := rule.EvaluateTally(tally); result.Outcome != expected {
				t.Errorf("result of %+v is %+v, expected %v", tally, result, expected)
			}
		}
	}
}
