package calibration

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxLoosenedEpsilonPPB is the epsilon up to which CalibrateWithLooserRisks trades liveness for safety.
	// The threshold and the lineage budgets each fail a fraction epsilon of the valid proposals, 1% together.
	maxLoosenedEpsilonPPB = 5_000_000
	// Every receipt carries the profile, so its size is bounded: maxJointBins per joint histogram, and
	// maxLineageBins per kind of lineage histogram over all lineages.
	maxJointBins   = 65
	maxLineageBins = 72
	// The default outage reserve covers the 99.5th percentile of the unusable weight beside a lineage outage, as far as
	// safety allows, down to findLowestReserve. With the 90th alone, 4% of the valid proposals escalate in such an outage.
	minReserveRarity, targetReserveRarity = 10, 200
)

// Options holds the operator's choices.
type Options struct {
	// DeltaPPB bounds the probability that a harmful proposal draws more than e wrong endorsements.
	DeltaPPB uint64
	// EpsilonPPB bounds the probability that a valid proposal draws more than u unusable votes.
	EpsilonPPB uint64
	// OutageReserve is the floor of u in effective weight. If nil, it is measured.
	OutageReserve *uint64
	// MaxRejectionSharePPB, unless 0, limits each r_l to this share of the lineage's weight.
	MaxRejectionSharePPB uint64
	// MinEndorsementSharePPB raises each m_l to this share of the lineage's weight, as far as a member remains spare.
	MinEndorsementSharePPB uint64
	Panels                 PanelOptions
	// isRederivation is set for the votes behind an installed profile, whose missing votes on valid cases must not block a quarantine.
	isRederivation bool
}

// NewDefaultOptions returns delta = 1e-4, epsilon = 1e-3 and a measured outage reserve.
func NewDefaultOptions() Options {
	return Options{DeltaPPB: 100_000, EpsilonPPB: policy.DefaultEpsilonPPB}
}

// Calibrate derives the budgets from the cases so far. An uncalibrated domain is a report, not an error.
func (a *Accumulator) Calibrate(options Options) (*Report, error) {
	if err := options.Panels.validateSizes(); err != nil {
		return nil, err
	}
	votesDigest := a.hashVotes()
	profile := &pb.Profile{
		Version:                policy.Version,
		DerivationVersion:      policy.DerivationVersion,
		CommitteeDigest:        a.committeeDigest[:],
		Quarantined:            a.weights.Quarantined.Encode(),
		VotesDigest:            votesDigest[:],
		DrawCount:              a.drawCount,
		DeltaPpb:               options.DeltaPPB,
		EpsilonPpb:             options.EpsilonPPB,
		MaxLineageSharePpb:     a.maxSharePPB,
		MaxRejectionSharePpb:   options.MaxRejectionSharePPB,
		MinEndorsementSharePpb: options.MinEndorsementSharePPB,
		OutageReserve:          a.findLowestReserve(),
		WrongEndorsements:      a.wrongEndorsements.buildMessage(),
		UnusableVotes:          a.unusableVotes.buildMessage(),
	}
	if options.OutageReserve != nil {
		profile.OutageReserve = *options.OutageReserve
	}
	for index, histograms := range a.lineages {
		profile.Lineages = append(profile.Lineages, &pb.LineageProfile{
			Lineage:           a.weights.Lineages[index].Name,
			WrongEndorsements: histograms.wrongEndorsements.buildMessage(),
			WrongRejections:   histograms.wrongRejections.buildMessage(),
			Abstentions:       histograms.abstentions.buildMessage(),
		})
	}
	budgets, err := policy.DeriveBudgets(profile, a.weights)
	if err == nil && options.OutageReserve == nil && budgets.IsFeasible() {
		profile.OutageReserve = a.raiseOutageReserve(budgets.WrongEndorsements.Weight)
		budgets, err = policy.DeriveBudgets(profile, a.weights)
	}
	if err != nil {
		return nil, err
	}
	applyBudgets(profile, budgets)
	a.tightenRejectionBudgets(profile, budgets.ValidCases)
	if err := a.raiseMinimums(profile); err != nil {
		return nil, err
	}
	report := newReport(profile, budgets, a.weights)
	a.checkMissingVotes(report, options)
	a.checkDistinctCases(report)
	a.addDiagnostics(report, options)
	if report.IsFeasible {
		rule := policy.AssembleRule(profile, a.weights)
		if a.addZoneStages(rule) {
			a.addPanels(report, rule, options.Panels)
		} else {
			report.Warnings = append(report.Warnings, "delta limits the zone stages, so they have higher thresholds or are absent, and the profile has no panels")
		}
		report.Zones = a.listZoneReports(rule)
	}
	return report, nil
}

// findLowestReserve returns the weight down to which the default outage reserve yields to safety. With enough harmful
// cases for the default delta, further cases rarely help, so it yields down to the largest lineage alone.
func (a *Accumulator) findLowestReserve() uint64 {
	if a.supportsDefaultDelta() {
		return a.getMaxLineageWeight()
	}
	return a.measureOutageReserve(minReserveRarity)
}

// raiseOutageReserve returns the default reserve of a feasible domain whose budget e is wrongWeight.
func (a *Accumulator) raiseOutageReserve(wrongWeight uint64) uint64 {
	lowest, highest := policy.FindThresholdRange(a.weights.TotalWeight, a.weights.ByzantineWeight, wrongWeight, 0)
	return min(a.measureOutageReserve(targetReserveRarity), highest-lowest)
}

// listSupportedPoints returns operating points with the thresholds that Calibrate derives at their risks.
func (a *Accumulator) listSupportedPoints(options Options) []OperatingPoint {
	if options.OutageReserve != nil {
		return thinOperatingPoints(a.listOperatingPoints(*options.OutageReserve))
	}
	points := thinOperatingPoints(a.listOperatingPoints(a.findLowestReserve()))
	for index := range points {
		point := &points[index]
		allowedCount := policy.CountSampleExceedances(a.wrongEndorsements.countFrom(0), ConvertToPPB(point.Delta), policy.Billion, a.drawCount)
		reserve := a.raiseOutageReserve(max(policy.FindTailWeight(a.wrongEndorsements.buildMessage(), allowedCount), a.weights.FaultDomainWeight))
		point.Threshold = min(point.Threshold, a.weights.TotalWeight-a.weights.ByzantineWeight-reserve)
	}
	return points
}

// addDiagnostics sets the fields of report that the profile does not determine.
func (a *Accumulator) addDiagnostics(report *Report, options Options) {
	report.warnOfLateRejections()
	report.addUncountedCases(a.uncountedCases)
	report.addUnverifiedCases(a.unverifiedCases)
	report.Supported = a.listSupportedPoints(options)
	plainThreshold, _ := policy.FindThresholdRange(a.weights.TotalWeight, a.weights.ByzantineWeight, 0, 0)
	report.PlainQuorum = a.boundRisks(plainThreshold)
	report.WrongEndorsementCorrelation = a.wrongEndorsementMoments.buildCorrelations()
	report.UnusableVoteCorrelation = a.unusableVoteMoments.buildCorrelations()
	if report.IsFeasible && *report.U < a.measureOutageReserve(minReserveRarity) {
		report.Warnings = append(report.Warnings, "with the largest lineage down and f validators lying, more than 10% of the valid proposals escalate")
	}
	if report.IsFeasible {
		report.Failures = countFailures(a.validators, a.weights, 0, *report.Threshold)
		report.FailuresWithByzantine = countFailures(a.validators, a.weights, a.byzantineCount, *report.Threshold)
	}
}

// applyBudgets states the derived values in the profile and compacts its histograms around them.
func applyBudgets(profile *pb.Profile, budgets *policy.Budgets) {
	profile.Threshold = budgets.MaxThreshold
	profile.WrongEndorsements = compactHistogram(profile.WrongEndorsements, budgets.WrongEndorsements.Measured, maxJointBins)
	profile.UnusableVotes = compactHistogram(profile.UnusableVotes, budgets.UnusableVotes.Measured, maxJointBins)
	maxBins := max(2, maxLineageBins/len(profile.Lineages))
	for index, lineage := range profile.Lineages {
		derived := budgets.Lineages[index]
		lineage.RejectionBudget = derived.WrongRejections.Weight
		lineage.WrongEndorsements = compactHistogram(lineage.WrongEndorsements, derived.WrongEndorsements.Measured, maxBins)
		lineage.WrongRejections = compactHistogram(lineage.WrongRejections, derived.WrongRejections.Measured, maxBins)
		lineage.Abstentions = compactHistogram(lineage.Abstentions, derived.Abstentions.Measured, maxBins)
	}
}

// CalibrateWithLooserRisks is for small development clusters. It returns the report for the default options if that
// is feasible with a margin. Otherwise it raises the risks to what the cases support, preferring the smallest delta with an epsilon
// of at most 0.005, before calibrateWithHighestThreshold. If the floors alone exclude every threshold, it lowers the outage reserve to the largest lineage,
// then to one validator, then to zero. It returns an error if the domain remains uncalibrated.
func (a *Accumulator) CalibrateWithLooserRisks(panels PanelOptions) (*Report, error) {
	defaults := NewDefaultOptions()
	defaults.Panels = panels
	report, err := a.Calibrate(defaults)
	if err == nil && report.IsFeasible && a.wrongEndorsements.countFrom(*report.Threshold-a.weights.ByzantineWeight-1) > 0 {
		// The outage reserve has left no margin above e.
		reserve := a.findLowestReserve()
		defaults.OutageReserve = &reserve
		return a.calibrateWithHighestThreshold(defaults)
	}
	if err != nil || report.IsFeasible {
		return report, err
	}
	for _, reserve := range []uint64{report.OutageReserve, a.getMaxLineageWeight(), a.weights.GetMaxValidatorWeight(), 0} {
		var candidates []Options
		for _, point := range a.listOperatingPoints(reserve) {
			candidates = append(candidates, Options{
				DeltaPPB:      max(ConvertToPPB(point.Delta), defaults.DeltaPPB),
				EpsilonPPB:    max(ConvertToPPB(point.Epsilon), defaults.EpsilonPPB),
				OutageReserve: &reserve,
				Panels:        panels,
			})
		}
		if len(candidates) > 0 {
			return a.calibrateWithHighestThreshold(slices.MinFunc(candidates, func(x, y Options) int {
				return cmp.Or(
					cmp.Compare(max(x.EpsilonPPB, maxLoosenedEpsilonPPB), max(y.EpsilonPPB, maxLoosenedEpsilonPPB)),
					cmp.Compare(x.DeltaPPB, y.DeltaPPB),
					cmp.Compare(x.EpsilonPPB, y.EpsilonPPB))
			}))
		}
	}
	return nil, fmt.Errorf("domain is uncalibrated at every risk: %s", report.Reason)
}

// OperatingPoint is a threshold with the smallest risks that the cases support for it.
type OperatingPoint struct {
	Threshold uint64  `json:"threshold"`
	Delta     float64 `json:"delta"`
	Epsilon   float64 `json:"epsilon"`
}

// listOperatingPoints returns, by descending threshold, the points that no other point beats in both risks.
func (a *Accumulator) listOperatingPoints(outageReserve uint64) []OperatingPoint {
	w := a.weights
	var points []OperatingPoint
	for _, unusable := range slices.Sorted(maps.Keys(a.unusableVotes)) {
		lowest, threshold := policy.FindThresholdRange(w.TotalWeight, w.ByzantineWeight, w.FaultDomainWeight, max(unusable, outageReserve))
		if threshold < lowest {
			break
		}
		point := a.boundRisks(threshold)
		point.Delta = max(point.Delta, a.boundTailProbability(histogram{0: a.distinctHarmfulCases}, 1))
		point.Epsilon = max(point.Epsilon, a.boundTailProbability(histogram{0: a.distinctValidCases}, 1))
		if ConvertToPPB(max(point.Delta, point.Epsilon)) > policy.MaxRiskPPB {
			continue
		}
		if a.incompleteCases > 0 && !a.meetsEpsilon(a.findHighestThreshold(ConvertToPPB(point.Epsilon), outageReserve), ConvertToPPB(point.Epsilon)) {
			continue // That epsilon derives a higher threshold, which the missing votes do not support.
		}
		if last := len(points) - 1; last < 0 || point.Epsilon < points[last].Epsilon {
			points = append(slices.DeleteFunc(points, func(p OperatingPoint) bool { return p.Delta == point.Delta }), point)
		}
	}
	return points
}

// findHighestThreshold returns the threshold that Calibrate derives for epsilonPPB and outageReserve.
func (a *Accumulator) findHighestThreshold(epsilonPPB, outageReserve uint64) uint64 {
	allowedCount := policy.CountSampleExceedances(a.unusableVotes.countFrom(0), epsilonPPB, policy.Billion, a.drawCount)
	unusable := max(policy.FindTailWeight(a.unusableVotes.buildMessage(), allowedCount), outageReserve)
	_, highest := policy.FindThresholdRange(a.weights.TotalWeight, a.weights.ByzantineWeight, 0, unusable)
	return highest
}

// boundRisks returns the risks that the cases support for a threshold above F and up to W, regardless of the floors.
func (a *Accumulator) boundRisks(threshold uint64) OperatingPoint {
	slack := a.weights.TotalWeight - threshold + 1
	return OperatingPoint{
		Threshold: threshold,
		Delta:     a.boundTailProbability(a.wrongEndorsements, threshold-a.weights.ByzantineWeight),
		Epsilon:   a.boundTailProbability(a.unusableOrMissing, slack-min(slack, a.weights.ByzantineWeight)),
	}
}

// thinOperatingPoints keeps the first and the last point and at most three evenly spaced ones in between.
func thinOperatingPoints(points []OperatingPoint) []OperatingPoint {
	const maxPoints = 5
	if len(points) <= maxPoints {
		return points
	}
	thinned := make([]OperatingPoint, maxPoints)
	for index := range thinned {
		thinned[index] = points[index*(len(points)-1)/(maxPoints-1)]
	}
	return thinned
}

// boundTailProbability returns the one-sided Clopper-Pearson bound on the probability of a weight of at least
// minWeight, raised to the next number with two significant digits. It only proposes risks: policy decides.
func (a *Accumulator) boundTailProbability(cases histogram, minWeight uint64) float64 {
	eventCount, caseCount := cases.countFrom(minWeight), cases.countFrom(0)
	if eventCount == caseCount {
		return 1
	}
	boundPPB := distuv.Beta{Alpha: float64(eventCount + 1), Beta: float64(caseCount - eventCount)}.Quantile(1-getSignificance(a.drawCount)) * policy.Billion
	step := math.Pow(10, math.Floor(math.Log10(boundPPB))-1)
	return min((math.Floor(boundPPB/step)+1)*step/policy.Billion, 1)
}

// ConvertToPPB returns a fraction between 0 and 1 in parts per billion.
func ConvertToPPB(fraction float64) uint64 { return uint64(math.Round(fraction * policy.Billion)) }
