package policy

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// buildErrorFreeProfile returns a profile without threshold and lineage budgets, from cases on which nobody erred.
func buildErrorFreeProfile(validators []*pb.Validator, maxSharePPB, outageReserve uint64) *pb.Profile {
	newHistogram := func() *pb.Histogram { return &pb.Histogram{Weights: []uint64{0}, Counts: []uint64{50_000}} }
	digest := HashCommittee(validators)
	profile := &pb.Profile{
		Version: Version1, CommitteeDigest: digest[:], ExpiresAtMs: 1000,
		DeltaPpb: 100_000, EpsilonPpb: 1_000_000, MaxLineageSharePpb: maxSharePPB, OutageReserve: outageReserve,
		WrongEndorsements: newHistogram(), UnusableVotes: newHistogram(),
	}
	for _, lineage := range groupByLineage(validators) {
		profile.Lineages = append(profile.Lineages, &pb.LineageProfile{
			Lineage: lineage.Name, WrongEndorsements: newHistogram(), WrongRejections: newHistogram(), Abstentions: newHistogram(),
		})
	}
	return profile
}

// buildStandardProfile returns 64 validators in 8 lineages, and their profile for f = 5 with q = 49.
func buildStandardProfile() ([]*pb.Validator, *pb.Profile) {
	validators := buildValidators(slices.Repeat([][]uint32{slices.Repeat([]uint32{1}, 8)}, 8)...)
	profile := buildErrorFreeProfile(validators, GetDefaultMaxSharePPB(validators), 10)
	profile.Threshold = 49
	for _, lineage := range profile.Lineages {
		lineage.RejectionBudget, lineage.AbstentionBudget = 5, 8
	}
	return validators, profile
}

func requireStandardRule(t testing.TB) *Rule {
	t.Helper()
	validators, profile := buildStandardProfile()
	rule, err := NewRule(profile, validators, 5)
	require.NoError(t, err)
	return rule
}

func TestNewRuleRejectsInconsistentProfiles(t *testing.T) {
	for expectedText, edit := range map[string]func(*pb.Profile){
		"version 3":                   func(p *pb.Profile) { p.Version = 3 },
		"different committee":         func(p *pb.Profile) { p.CommitteeDigest[0]++ },
		"states threshold 48":         func(p *pb.Profile) { p.Threshold = 48 },
		"states threshold 50":         func(p *pb.Profile) { p.Threshold = 50 },
		"rejection budget 6":          func(p *pb.Profile) { p.Lineages[3].RejectionBudget = 6 },
		"abstention budget 9":         func(p *pb.Profile) { p.Lineages[3].AbstentionBudget = 9 },
		"too few":                     func(p *pb.Profile) { p.DeltaPpb = 1000 },
		"delta is 0":                  func(p *pb.Profile) { p.DeltaPpb = 0 },
		"epsilon is 0.6":              func(p *pb.Profile) { p.EpsilonPpb = 600_000_000 },
		"safety requires at least 50": func(p *pb.Profile) { p.WrongEndorsements.Weights[0] = 44 },
		"outage reserve 65":           func(p *pb.Profile) { p.OutageReserve = 65 },
		"7 lineages":                  func(p *pb.Profile) { p.Lineages = p.Lineages[1:] },
		"sorted by name":              func(p *pb.Profile) { slices.Reverse(p.Lineages) },
		"1 weights and 0 counts":      func(p *pb.Profile) { p.UnusableVotes.Counts = nil },
		"weight 9":                    func(p *pb.Profile) { p.Lineages[0].Abstentions.Weights[0] = 9 },
		"49999 cases":                 func(p *pb.Profile) { p.Lineages[0].WrongRejections.Counts[0]-- },
		"count 100000001":             func(p *pb.Profile) { p.UnusableVotes.Counts[0] = MaxCases + 1 },
		"ascending":                   func(p *pb.Profile) { p.UnusableVotes = &pb.Histogram{Weights: []uint64{1, 1}, Counts: []uint64{1, 1}} },
	} {
		validators, profile := buildStandardProfile()
		edit(profile)
		_, err := NewRule(profile, validators, 5)
		require.ErrorContains(t, err, expectedText)
	}
}

func TestNewRuleAcceptsTightenedBudgets(t *testing.T) {
	validators, profile := buildStandardProfile()
	profile.Lineages[0].RejectionBudget = 0
	rule, err := NewRule(profile, validators, 5)
	require.NoError(t, err)
	dissenter := validatorset.New(0)
	result := rule.EvaluateTally(Tally{Endorsers: validatorset.NewRange(64).Subtract(dissenter), Rejecters: dissenter})
	if result.Reason != pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT {
		t.Errorf("result is %v, expected a lineage dissent", result)
	}
	if !rule.IsInForceFor(Version1, 999) || rule.IsInForceFor(Version1, 1000) || rule.IsInForce(999) {
		t.Error("profile must be in force exactly until expires_at_ms")
	}
}

type voteState int

const (
	stateEndorsed voteState = iota
	stateRejected
	stateOutstanding
	stateAbstained
)

// evaluateReference restates docs/reference/commit-rule.md with one vote per validator and no sets.
func evaluateReference(rule *Rule, validators []*pb.Validator, states []voteState, isPastDeadline bool) Result {
	sumWeights := func(weights []uint64, lineage string, included ...voteState) (sum uint64) {
		for index, state := range states {
			if slices.Contains(included, state) && (lineage == "" || validators[index].Lineage == lineage) {
				sum += weights[index]
			}
		}
		return sum
	}
	var dissenting, overBudget, scaled []string
	mustWait := false
	for index, lineage := range rule.Profile.Lineages {
		isDissenting := sumWeights(rule.effective, lineage.Lineage, stateRejected) > lineage.RejectionBudget
		if isDissenting {
			dissenting = append(dissenting, lineage.Lineage)
		}
		if isDissenting || sumWeights(rule.effective, lineage.Lineage, stateOutstanding, stateAbstained) > lineage.AbstentionBudget {
			overBudget = append(overBudget, lineage.Lineage)
		}
		if rule.Lineages[index].IsScaled {
			scaled = append(scaled, lineage.Lineage)
		}
		mustWait = mustWait || !isPastDeadline && sumWeights(rule.effective, lineage.Lineage, stateRejected, stateOutstanding) > lineage.RejectionBudget
	}
	hasThreshold := sumWeights(rule.effective, "", stateEndorsed) >= rule.Threshold
	escalated := pb.Outcome_OUTCOME_ESCALATED
	switch {
	case hasThreshold && overBudget == nil && !mustWait:
		return Result{Outcome: pb.Outcome_OUTCOME_COMMITTED}
	case sumWeights(rule.effective, "", stateEndorsed, stateOutstanding, stateAbstained) < rule.Threshold:
		return Result{Outcome: pb.Outcome_OUTCOME_REFUSED}
	case hasThreshold && dissenting != nil:
		return Result{Outcome: escalated, Reason: pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT, Lineages: dissenting}
	case !isPastDeadline:
		return Result{}
	case !hasThreshold && sumWeights(rule.configured, "", stateEndorsed)*rule.TotalWeight >= rule.Threshold*rule.TotalConfiguredWeight:
		return Result{Outcome: escalated, Reason: pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET, Lineages: scaled}
	default:
		return Result{Outcome: escalated, Reason: pb.EscalationReason_ESCALATION_REASON_DEADLINE, Lineages: overBudget}
	}
}

func TestEvaluateMatchesReference(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	type category struct {
		outcome pb.Outcome
		reason  pb.EscalationReason
	}
	counts := map[category]int{}
	for range 400 {
		validators := drawValidators(random, 1+random.Uint32N(6))
		weights := requireWeights(t, validators, 0, GetDefaultMaxSharePPB(validators))
		rule := &Rule{Weights: weights, Profile: &pb.Profile{Version: Version1}, Threshold: weights.TotalWeight - random.Uint64N((weights.TotalWeight+2)/3)}
		for _, lineage := range weights.Lineages {
			rule.Profile.Lineages = append(rule.Profile.Lineages, &pb.LineageProfile{
				Lineage: lineage.Name, RejectionBudget: random.Uint64N(lineage.Weight + 1), AbstentionBudget: random.Uint64N(2 * lineage.Weight),
			})
		}
		rule.Profile.Threshold = rule.Threshold
		rule = AssembleRule(rule.Profile, weights)
		for range 200 {
			states := make([]voteState, len(validators))
			var sets [stateAbstained + 1]validatorset.Set
			for index := range states {
				states[index] = voteState(max(random.IntN(12)-8, 0))
				sets[states[index]].Add(index)
			}
			tally := Tally{Endorsers: sets[stateEndorsed], Rejecters: sets[stateRejected], Outstanding: sets[stateOutstanding], IsPastDeadline: random.IntN(2) == 0}
			result := rule.EvaluateTally(tally)
			if expected := evaluateReference(rule, validators, states, tally.IsPastDeadline); !reflect.DeepEqual(result, expected) {
				t.Fatalf("%v with q=%d, %v and votes %v: result is %v, expected %v", validators, rule.Threshold, rule.Profile, states, result, expected)
			}
			rederived := rule.EvaluateTally(Tally{Endorsers: tally.Endorsers, Rejecters: tally.Rejecters, IsPastDeadline: true})
			if result.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED && !reflect.DeepEqual(result, rederived) {
				t.Fatalf("result is %v, but a verifier derives %v", result, rederived)
			}
			counts[category{result.Outcome, result.Reason}]++
		}
	}
	if len(counts) != 6 {
		t.Errorf("the tallies reached %v, expected waiting, a commit, a refusal and three reasons to escalate", counts)
	}
}

func TestEvaluateWaitsForSlowLineage(t *testing.T) {
	rule := requireStandardRule(t)
	slow := rule.Lineages[7].Members
	tally := Tally{Endorsers: validatorset.NewRange(64).Subtract(slow), Outstanding: slow}
	if result := rule.EvaluateTally(tally); result.Outcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		t.Errorf("result with a lineage outstanding is %v, expected to wait", result)
	}
	if allocations := testing.AllocsPerRun(10, func() { rule.EvaluateTally(tally) }); allocations != 0 {
		t.Errorf("Evaluate made %v allocations, expected none", allocations)
	}
	if result := rule.EvaluateTally(Tally{Endorsers: tally.Endorsers}); result.Outcome != pb.Outcome_OUTCOME_COMMITTED {
		t.Errorf("result after the judge timeout is %v, expected a commit", result)
	}
	if result := rule.EvaluateTally(Tally{Endorsers: tally.Endorsers, Rejecters: slow}); !slices.Equal(result.Lineages, []string{"l7"}) {
		t.Errorf("result after the lineage rejected is %v, expected its dissent", result)
	}
}

func TestFindValidVoters(t *testing.T) {
	endorse, reject, set := pb.Verdict_VERDICT_ENDORSE, pb.Verdict_VERDICT_REJECT, validatorset.New
	citations := []CitationSupport{
		{Verdict: endorse, Obligation: 1, CitedBy: set(0, 1, 2, 3)},
		{Verdict: endorse, Obligation: 2, CitedBy: set(0), ConfirmedBy: set(6)},
		{Verdict: endorse, Obligation: 2, CitedBy: set(1), ConfirmedBy: set(1)}, // Its own confirmation adds nothing.
		{Verdict: endorse, Obligation: 2, CitedBy: set(2)},
		{Verdict: reject, Obligation: 2, CitedBy: set(4), ConfirmedBy: set(3)}, // Validator 3 only confirms.
		{Verdict: reject, CitedBy: set(5)},
	}
	endorsers, rejecters := FindValidVoters(set(0, 1, 2, 3), set(4, 5, 6), citations, 2, 1)
	if endorsers != set(0) || rejecters != set(4) {
		t.Errorf("endorsers are %v and rejecters %v, expected [0] and [4]", slices.Collect(endorsers.All()), slices.Collect(rejecters.All()))
	}
}

func BenchmarkEvaluate(b *testing.B) {
	rule, tally := requireStandardRule(b), Tally{Endorsers: validatorset.NewRange(62), Outstanding: validatorset.New(62, 63)}
	for b.Loop() {
		rule.EvaluateTally(tally)
	}
}

func BenchmarkNewRule(b *testing.B) {
	validators, profile := buildStandardProfile()
	for b.Loop() {
		if _, err := NewRule(profile, validators, 5); err != nil {
			b.Fatal(err)
		}
	}
}
