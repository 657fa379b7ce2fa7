package calibration

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// minCommitRate is the fraction of the valid proposals that must commit while f validators reject them.
const minCommitRate = 0.99

// calibrateWithHighestThreshold raises options.EpsilonPPB to give the highest threshold that keeps minCommitRate.
// It is for judges that miss or barely meet the default risks although they have enough cases. Their e rests on the one or two
// worst cases, which cannot tell adjacent thresholds apart, whereas the true risk falls with each. See journal/decisions/lineage-minimums.md.
func (a *Accumulator) calibrateWithHighestThreshold(options Options) (*Report, error) {
	report, err := a.Calibrate(options)
	if err != nil || !report.IsFeasible || !a.supportsDefaultDelta() {
		return report, err
	}
	for threshold := a.weights.TotalWeight - a.weights.ByzantineWeight - report.OutageReserve; threshold > *report.Threshold; threshold-- {
		if options.EpsilonPPB = ConvertToPPB(a.boundRisks(threshold).Epsilon); options.EpsilonPPB > ConvertToPPB(1-minCommitRate) {
			continue
		}
		raised, err := a.Calibrate(options)
		if err != nil {
			return nil, err
		}
		if raised.IsFeasible && a.measureCommitRate(raised.profile) >= minCommitRate {
			report = raised
		}
	}
	if len(options.Panels.Sizes) == 0 {
		report.RemovePanels() // They would use up the margin.
	}
	return report, nil
}

func (a *Accumulator) supportsDefaultDelta() bool {
	return policy.CountSampleExceedances(a.wrongEndorsements.countFrom(0), NewDefaultOptions().DeltaPPB, policy.Billion, a.drawCount) >= 0
}

// measureCommitRate returns the lowest fraction of the valid cases that commits while the f heaviest members of one lineage reject.
// It ignores the minimums, whose misses no lower threshold would prevent.
func (a *Accumulator) measureCommitRate(profile *pb.Profile) float64 {
	profile = proto.CloneOf(profile)
	for _, lineage := range profile.GetLineages() {
		lineage.Minimum = 0
	}
	rule, lowestRate := policy.AssembleRule(profile, a.weights), 1.0
	for _, lineage := range a.weights.Lineages {
		members := slices.SortedStableFunc(lineage.Members.All(), func(x, y int) int {
			return cmp.Compare(a.weights.SumWeight(validatorset.New(y)), a.weights.SumWeight(validatorset.New(x)))
		})
		liars := validatorset.New(members[:min(a.byzantineCount, len(members))]...)
		lowestRate = min(lowestRate, a.measureCommitRateUnder(rule, validatorset.Set{}, liars))
	}
	return lowestRate
}

// measureCommitRateUnder returns the fraction of the valid cases that commits if the silent validators cast no vote and the liars reject.
func (a *Accumulator) measureCommitRateUnder(rule *policy.Rule, silent, liars validatorset.Set) float64 {
	var commitCount uint64
	for votes, caseCount := range a.validVotes {
		tally := policy.Tally{Endorsers: votes.endorsers.Subtract(silent).Subtract(liars), Rejecters: votes.rejecters.Subtract(silent).Union(liars), IsPastDeadline: true}
		if rule.EvaluateTally(tally).Outcome == pb.Outcome_OUTCOME_COMMITTED {
			commitCount += caseCount
		}
	}
	return float64(commitCount) / float64(a.unusableVotes.countFrom(0))
}
