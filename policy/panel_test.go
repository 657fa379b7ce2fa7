package policy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// selectFromLineages returns count members of each lineage of the standard committee, from rank first.
func selectFromLineages(first, count int) (members validatorset.Set) {
	for index := range 8 * count {
		members.Add(index/count*8 + first + index%count)
	}
	return members
}

// buildPanelProfile adds two disjoint panels of 32 with the threshold 28 to the standard profile.
func buildPanelProfile() ([]*pb.Validator, *pb.Profile) {
	validators, profile := buildStandardProfile()
	profile.Panels = &pb.PanelSet{
		Members: [][]byte{selectFromLineages(0, 4).Encode(), selectFromLineages(4, 4).Encode()},
		Slack:   4, Reach: &pb.Histogram{Weights: []uint64{59, 64}, Counts: []uint64{49_999, 1}},
	}
	return validators, profile
}

func TestNewRuleRejectsUnsafePanels(t *testing.T) {
	for expectedText, edit := range map[string]func(*pb.PanelSet){
		"0 panels":                     func(p *pb.PanelSet) { p.Members = nil },
		"18 panels":                    func(p *pb.PanelSet) { p.Members = slices.Repeat(p.Members, 9) },
		"index 64":                     func(p *pb.PanelSet) { p.Members[1] = validatorset.New(64).Encode() },
		`no weight of lineage "l7"`:    func(p *pb.PanelSet) { p.Members[1] = validatorset.NewRange(56).Encode() },
		"threshold is 21 of 32":        func(p *pb.PanelSet) { p.Slack = 11 },
		"threshold is 0 of 32":         func(p *pb.PanelSet) { p.Slack = 1<<64 - 1 },
		"t = 21 validators reach":      func(p *pb.PanelSet) { p.Members[0] = selectFromLineages(0, 3).Encode() },
		"panels with slack 5 exceed":   func(p *pb.PanelSet) { p.Slack = 5 },
		"within 0 of a unanimous":      func(p *pb.PanelSet) { p.Reach.Counts = []uint64{49_998, 2} },
		"has 49999 cases":              func(p *pb.PanelSet) { p.Reach.Counts[0]-- },
		"reach of the panels: histogr": func(p *pb.PanelSet) { p.Reach.Weights[1] = 65 },
	} {
		validators, profile := buildPanelProfile()
		edit(profile.Panels)
		_, err := NewRule(profile, validators, 5)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestPanelWaitsForSlowLineage(t *testing.T) {
	validators, profile := buildPanelProfile()
	rule, err := NewRule(profile, validators, 5)
	require.NoError(t, err)
	panel, slow := rule.SelectPanel(signing.Digest{3: 1}), rule.Lineages[7].Members
	if panel.Members != selectFromLineages(4, 4) || panel.Threshold != 28 || panel.Lineages[7].RejectionBudget != 2 {
		t.Fatalf("panel is %+v, expected the second, with threshold 28 and rejection budgets of 2", panel)
	}
	others, outside := panel.Members.Subtract(slow), validatorset.NewRange(64).Subtract(panel.Members)
	for name, test := range map[string]struct {
		tally       Tally
		isCommitted bool
	}{
		"lineage outstanding":           {Tally{Endorsers: others, Outstanding: slow}, false},
		"lineage timed out":             {Tally{Endorsers: others}, true},
		"lineage dissents":              {Tally{Endorsers: others, Rejecters: validatorset.New(60, 61, 62)}, false},
		"others are not asked":          {Tally{Endorsers: others, Rejecters: validatorset.New(60, 61), Outstanding: outside}, true},
		"others are asked":              {Tally{Endorsers: others, Rejecters: validatorset.New(60, 61), Outstanding: outside, IsWidened: true}, false},
		"lineage dissents with others":  {Tally{Endorsers: others, Rejecters: validatorset.New(56, 57, 58, 59, 60, 61)}, false},
		"endorsers of the other panel ": {Tally{Endorsers: outside}, false},
	} {
		test.tally.Panel = panel
		if result := rule.EvaluateTally(test.tally); (result.Stage != nil) != test.isCommitted || (result.Outcome == pb.Outcome_OUTCOME_COMMITTED) != test.isCommitted {
			t.Errorf("%s: result is %+v, expected a commit: %t", name, result, test.isCommitted)
		}
	}
}

// drawPanelRule returns a rule for at most 15 validators with random budgets and up to three admissible panels.
func drawPanelRule(t *testing.T, random *rand.Rand) (rule *Rule, validators []*pb.Validator, slack uint64) {
	validators = drawValidators(random, 1+random.Uint32N(3))
	weights := requireWeights(t, validators, random.IntN(min(3, len(validators))), GetDefaultMaxSharePPB(validators))
	rule = &Rule{Weights: weights, Profile: &pb.Profile{Version: Version1}, Threshold: weights.TotalWeight - random.Uint64N((weights.TotalWeight+2)/3)}
	for _, lineage := range weights.Lineages {
		rule.Profile.Lineages = append(rule.Profile.Lineages, &pb.LineageProfile{
			Lineage: lineage.Name, RejectionBudget: random.Uint64N(lineage.Weight + 1), AbstentionBudget: min(random.Uint64N(3*lineage.Weight), lineage.Weight),
		})
	}
	rule.Profile.Threshold = rule.Threshold
	rule = AssembleRule(rule.Profile, weights)
	slack = random.Uint64N(weights.TotalWeight/4 + 1)
	for range 3 {
		members := validatorset.Set{random.Uint64() | random.Uint64()}.Intersect(validatorset.NewRange(len(validators)))
		if stage, err := rule.NewStage(members, slack); err == nil {
			rule.Panels = append(rule.Panels, rule.NewPanel(1, stage))
		}
	}
	return rule, validators, slack
}

// listSubsets returns every set of at most maxCount of the validators.
func listSubsets(validatorCount, maxCount int) (subsets []validatorset.Set) {
	for bitmap := range uint64(1) << validatorCount {
		if subset := (validatorset.Set{bitmap}); subset.Count() <= maxCount {
			subsets = append(subsets, subset)
		}
	}
	return subsets
}

func TestReachCoversEveryPathAndByzantinePlacement(t *testing.T) {
	random, panelCommitCount := rand.New(rand.NewPCG(5, 5)), 0
	for range 600 {
		rule, validators, slack := drawPanelRule(t, random)
		byzantineSets := listSubsets(len(validators), rule.byzantineCount)
		for _, panel := range rule.Panels {
			commits := func(endorsers validatorset.Set) Result {
				return rule.EvaluateTally(Tally{Endorsers: endorsers, Panel: panel, IsPastDeadline: true})
			}
			for _, faulty := range listSubsets(len(validators), (len(validators)-1)/3) {
				if commits(faulty).Stage != nil {
					t.Fatalf("%v: validators %b forge panel %+v", validators, faulty[0], panel)
				}
			}
			wrong := validatorset.Set{random.Uint64() | random.Uint64()}.Intersect(validatorset.NewRange(len(validators)))
			for _, byzantine := range byzantineSets {
				result := commits(wrong.Union(byzantine))
				if result.Stage != nil {
					panelCommitCount++
				}
				if result.Outcome == pb.Outcome_OUTCOME_COMMITTED && rule.MeasureReach(rule.Panels, wrong)+slack < rule.TotalWeight {
					t.Fatalf("%v: %b commits with %b under panel %+v, but its reach is %d", validators, wrong[0], byzantine[0], panel, rule.MeasureReach(rule.Panels, wrong))
				}
				if slices.ContainsFunc(rule.faultDomains, func(domain validatorset.Set) bool { return commits(domain.Union(byzantine)).Stage != nil }) {
					t.Fatalf("%v: one fault domain and %b commit under panel %+v", validators, byzantine[0], panel)
				}
			}
		}
	}
	if panelCommitCount < 100 {
		t.Errorf("only %d tallies committed by a panel", panelCommitCount)
	}
}

// commitsByPanelReference restates docs/reference/commit-rule.md: the panel must pass however the awaited validators vote.
func commitsByPanelReference(rule *Rule, validators []*pb.Validator, states []voteState, tally Tally) bool {
	var endorsing uint64
	for index, lineage := range rule.Lineages {
		var weight, abstaining, rejecting, allRejecting uint64
		for validator, state := range states {
			if validators[validator].Lineage != lineage.Name {
				continue
			}
			isMember, own := tally.Panel.Members.Contains(validator), rule.effective[validator]
			mayReject := state == stateRejected || state == stateOutstanding && !tally.IsPastDeadline && (isMember || tally.IsWidened)
			if mayReject {
				allRejecting += own
			}
			if !isMember {
				continue
			}
			weight += own
			if mayReject {
				rejecting += own
			}
			if state == stateEndorsed {
				endorsing += own
			} else if state != stateRejected {
				abstaining += own
			}
		}
		budgets := rule.Profile.Lineages[index]
		if allRejecting > budgets.RejectionBudget || rejecting*lineage.Weight > budgets.RejectionBudget*weight || abstaining*lineage.Weight > budgets.AbstentionBudget*weight {
			return false
		}
	}
	return endorsing >= tally.Panel.Threshold
}

func TestEvaluateWithPanelMatchesReference(t *testing.T) {
	random, panelCommitCount := rand.New(rand.NewPCG(6, 6)), 0
	for range 1000 {
		rule, validators, _ := drawPanelRule(t, random)
		for range 100 * min(len(rule.Panels), 1) {
			states := make([]voteState, len(validators))
			var sets [stateAbstained + 1]validatorset.Set
			for index := range states {
				states[index] = voteState(max(random.IntN(12)-8, 0))
				sets[states[index]].Add(index)
			}
			tally := Tally{
				Endorsers: sets[stateEndorsed], Rejecters: sets[stateRejected], Outstanding: sets[stateOutstanding],
				IsPastDeadline: random.IntN(2) == 0, Panel: rule.Panels[0], IsWidened: random.IntN(2) == 0,
			}
			expected := evaluateReference(rule, validators, states, tally.IsPastDeadline)
			isOpen := expected.Outcome != pb.Outcome_OUTCOME_COMMITTED && expected.Outcome != pb.Outcome_OUTCOME_REFUSED
			if isOpen && commitsByPanelReference(rule, validators, states, tally) {
				expected = Result{Outcome: pb.Outcome_OUTCOME_COMMITTED, Stage: tally.Panel.Stage}
				if rule.SumWeight(tally.Endorsers) >= rule.Threshold {
					expected.Stage = nil
				}
				panelCommitCount++
			}
			result := rule.EvaluateTally(tally)
			if result.Outcome != expected.Outcome || result.Reason != expected.Reason || result.Stage != expected.Stage {
				t.Fatalf("%v with %+v and votes %v: result is %+v, expected %+v", validators, tally, states, result, expected)
			}
			rederived := rule.EvaluateTally(Tally{Endorsers: tally.Endorsers, Rejecters: tally.Rejecters, IsPastDeadline: true, Panel: tally.Panel})
			if result.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED && result.Outcome != rederived.Outcome {
				t.Fatalf("result is %+v, but a verifier derives %+v", result, rederived)
			}
		}
	}
	if panelCommitCount < 100 {
		t.Errorf("only %d tallies committed by a panel", panelCommitCount)
	}
}
