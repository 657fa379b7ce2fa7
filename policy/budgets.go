package policy

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Budget is a bound on erring weight, derived from one histogram.
type Budget struct {
	// IsSupported is set if there are enough cases to bound the risk.
	IsSupported bool
	// Measured is the estimate before floors. Unless IsSupported, it is the largest observed weight.
	Measured uint64
	// Weight is the larger of Measured and the budget's floor.
	Weight uint64
}

// LineageBudgets holds e_l, r_l, the u_l of version 1, and m_l.
type LineageBudgets struct {
	WrongEndorsements, WrongRejections, Abstentions Budget
	Minimum                                         uint64
}

// Budgets is everything that follows from a profile's histograms.
type Budgets struct {
	HarmfulCases, ValidCases uint64
	// WrongEndorsements is e and UnusableVotes is u.
	WrongEndorsements, UnusableVotes Budget
	// Lineages is in the order of Weights.Lineages.
	Lineages []LineageBudgets
	// MinThreshold and MaxThreshold delimit the admissible thresholds; see FindThresholdRange.
	MinThreshold, MaxThreshold uint64
}

// IsFeasible reports whether the cases support e and u and some threshold is admissible.
// The threshold q is then MaxThreshold.
func (b *Budgets) IsFeasible() bool {
	return b.WrongEndorsements.IsSupported && b.UnusableVotes.IsSupported && b.MinThreshold <= b.MaxThreshold
}

// FindThresholdRange returns the range of the thresholds q that satisfy
//
//	q > F + e    2q - W > F    3q > 2W    q <= W - F - u
//
// The range is empty if lowest > highest. If F + u exceeds W, highest is 0.
func FindThresholdRange(totalWeight, byzantineWeight, wrongWeight, unusableWeight uint64) (lowest, highest uint64) {
	lowest = max(byzantineWeight+wrongWeight, (totalWeight+byzantineWeight)/2, 2*totalWeight/3) + 1
	return lowest, totalWeight - min(byzantineWeight+unusableWeight, totalWeight)
}

// DeriveBudgets computes the budgets and the threshold range from the profile's risks, outage reserve and
// histograms. It ignores the threshold and the lineage budgets that the profile states.
func DeriveBudgets(profile *pb.Profile, weights *Weights) (*Budgets, error) {
	delta, epsilon, reserve := profile.GetDeltaPpb(), profile.GetEpsilonPpb(), profile.GetOutageReserve()
	if min(delta, epsilon) == 0 || max(delta, epsilon) > MaxRiskPPB {
		return nil, fmt.Errorf("delta is %s and epsilon is %s, expected %s to %s",
			FormatPPB(delta), FormatPPB(epsilon), FormatPPB(1), FormatPPB(MaxRiskPPB))
	}
	if profile.GetDrawCount() > MaxDrawCount {
		return nil, fmt.Errorf("draw_count is %d, expected at most %d", profile.GetDrawCount(), MaxDrawCount)
	}
	if reserve > weights.TotalWeight {
		return nil, fmt.Errorf("outage reserve %d exceeds the total weight %d", reserve, weights.TotalWeight)
	}
	if len(profile.GetLineages()) != len(weights.Lineages) {
		return nil, fmt.Errorf("profile has %d lineages, expected %d", len(profile.GetLineages()), len(weights.Lineages))
	}
	b := &Budgets{}
	var err error
	if b.HarmfulCases, err = countCases(profile.GetWrongEndorsements(), weights.TotalWeight); err != nil {
		return nil, fmt.Errorf("wrong_endorsements: %w", err)
	}
	if b.ValidCases, err = countCases(profile.GetUnusableVotes(), weights.TotalWeight); err != nil {
		return nil, fmt.Errorf("unusable_votes: %w", err)
	}
	harmfulAllowance := CountSampleExceedances(b.HarmfulCases, delta, Billion, profile.GetDrawCount())
	validAllowance := CountSampleExceedances(b.ValidCases, epsilon, Billion, profile.GetDrawCount())
	lineageAllowance := countLineageExceedances(profile, b.ValidCases)

	b.WrongEndorsements = measureBudget(profile.GetWrongEndorsements(), harmfulAllowance, weights.FaultDomainWeight)
	b.UnusableVotes = measureBudget(profile.GetUnusableVotes(), validAllowance, reserve)
	b.MinThreshold, b.MaxThreshold = FindThresholdRange(
		weights.TotalWeight, weights.ByzantineWeight, b.WrongEndorsements.Weight, b.UnusableVotes.Weight)
	for index, lineage := range weights.Lineages {
		histograms := profile.GetLineages()[index]
		if err := b.checkLineageProfile(histograms, lineage); err != nil {
			return nil, fmt.Errorf("lineage %q: %w", lineage.Name, err)
		}
		abstentionFloor := lineage.ByzantineWeight
		if lineage.Weight <= reserve {
			abstentionFloor = lineage.Weight
		}
		b.Lineages = append(b.Lineages, LineageBudgets{
			WrongEndorsements: measureBudget(histograms.GetWrongEndorsements(), harmfulAllowance, 0),
			WrongRejections:   measureBudget(histograms.GetWrongRejections(), lineageAllowance, lineage.ByzantineWeight),
			Abstentions:       measureBudget(histograms.GetAbstentions(), lineageAllowance, abstentionFloor),
			Minimum:           weights.deriveMinimum(lineage, histograms.GetUnusableRemainder()),
		})
	}
	return b, nil
}

// DefaultEpsilonPPB is also the largest epsilon that applies to the r_l, if the cases support it. A lower r_l adds no safety,
// and lets f liars escalate whatever one honest member of their lineage rejects.
const DefaultEpsilonPPB = 1_000_000

func countLineageExceedances(profile *pb.Profile, validCases uint64) int64 {
	denominator := Billion * uint64(len(profile.GetLineages()))
	if profile.GetVersion() != Version1 && profile.GetEpsilonPpb() > DefaultEpsilonPPB {
		if count := CountSampleExceedances(validCases, DefaultEpsilonPPB, denominator, profile.GetDrawCount()); count >= 0 {
			return count
		}
	}
	return CountSampleExceedances(validCases, profile.GetEpsilonPpb(), denominator, profile.GetDrawCount())
}

func measureBudget(histogram *pb.Histogram, allowedCount int64, floor uint64) Budget {
	measured := FindTailWeight(histogram, allowedCount)
	return Budget{IsSupported: allowedCount >= 0, Measured: measured, Weight: max(measured, floor)}
}

func (b *Budgets) checkLineageProfile(profile *pb.LineageProfile, lineage Lineage) error {
	if profile.GetLineage() != lineage.Name {
		return fmt.Errorf("profile lists lineage %q at its index; lineages must be sorted by name", profile.GetLineage())
	}
	var remainderCases uint64
	if profile.GetUnusableRemainder() != nil {
		remainderCases = b.ValidCases
	}
	for _, field := range []struct {
		name          string
		histogram     *pb.Histogram
		expectedCount uint64
	}{
		{"wrong_endorsements", profile.GetWrongEndorsements(), b.HarmfulCases},
		{"wrong_rejections", profile.GetWrongRejections(), b.ValidCases},
		{"abstentions", profile.GetAbstentions(), b.ValidCases},
		{"unusable_remainder", profile.GetUnusableRemainder(), remainderCases},
	} {
		caseCount, err := countCases(field.histogram, lineage.Weight)
		if err != nil {
			return fmt.Errorf("%s: %w", field.name, err)
		}
		if caseCount != field.expectedCount {
			return fmt.Errorf("%s has %d cases, expected %d", field.name, caseCount, field.expectedCount)
		}
	}
	return nil
}
