package calibration

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A panel's slack covers the judges' own errors in minThresholdRate of the valid cases.
	minThresholdRate = 0.995
	// A panel commits minPanelHitRate of the valid cases, apart from those that only miss a minimum, and minOverallHitRate of all.
	// A further member of each lineage would cost every proposal judge calls, whereas a missed minimum costs only that one a widening.
	minPanelHitRate, minOverallHitRate = 0.99, 0.95
	// By default, one panel member in spareDivisor is spare, so that liars and stragglers rarely cause a second stage.
	spareDivisor = 8
	// A panel has defaultPanelShare of the validators, and each widening step adds defaultStepShare of them.
	// Above maxPanelShare, a stage saves too little for its risk.
	defaultPanelShare, defaultStepShare, maxPanelShare = 0.5, 0.125, 0.75
	// maxReachBins bounds the bytes that the histogram of the panels adds to a receipt.
	maxReachBins = 24
)

// voteSets holds the validators that endorsed and that rejected one case.
type voteSets struct{ endorsers, rejecters validatorset.Set }

// PanelOptions holds the operator's choices for the panels, in validators. The zero value selects the defaults.
type PanelOptions struct {
	// Sizes holds the ascending sizes of the panel and of its widening steps. Each is rounded up to sixteenths of the committee.
	// A single size gets the default steps. Calibration enlarges the panel if the harmful cases require that.
	Sizes []uint32 `toml:"sizes"`
	// Spares is the number of panel members that need not endorse.
	Spares uint32 `toml:"spares"`
}

func (o PanelOptions) validateSizes() error {
	if len(o.Sizes) > 1+policy.MaxWideningSteps || !slices.IsSorted(o.Sizes) || slices.Contains(o.Sizes, 0) {
		return fmt.Errorf("panel sizes are %v, expected at most %d positive sizes in ascending order", o.Sizes, 1+policy.MaxWideningSteps)
	}
	return nil
}

// StageReport describes a panel or one of its widening steps.
type StageReport struct {
	Size      int    `json:"size"`
	Weight    uint64 `json:"weight"`
	Threshold uint64 `json:"threshold"`
}

// PanelReport describes the panels of a profile by the first of them.
type PanelReport struct {
	Count int `json:"count"`
	StageReport
	Steps []StageReport `json:"steps"`
	// HitRate is the fraction of the valid cases that a panel commits if all its members vote.
	HitRate float64 `json:"hit_rate"`
}

func newPanelReport(panels []*policy.Panel, hitRate float64) *PanelReport {
	var stages []StageReport
	for _, stage := range panels[0].Stages {
		stages = append(stages, StageReport{Size: stage.Members.Count(), Weight: stage.Weight, Threshold: stage.Threshold})
	}
	return &PanelReport{Count: len(panels), StageReport: stages[0], Steps: stages[1 : len(stages)-1], HitRate: hitRate}
}

// Summarize returns the report in one line.
func (p *PanelReport) Summarize() string {
	clauses := []string{fmt.Sprintf("%d of %d validators each, with threshold %d of %d, commit %.2f%% of the valid cases", p.Count, p.Size, p.Threshold, p.Weight, 100*p.HitRate)}
	for _, step := range p.Steps {
		clauses = append(clauses, fmt.Sprintf("then %d of %d", step.Threshold, step.Weight))
	}
	return strings.Join(clauses, "; ")
}

// RemovePanels makes all validators judge every proposal under the report's profile.
func (r *Report) RemovePanels() { r.Panels, r.profile.Panels = nil, nil }

// panelBuilder builds panels as cyclic ranges of the validators. A stage's overlap is the number of panels
// in which each validator belongs to that stage. With zones, it only determines the stage's size.
type panelBuilder struct {
	*Accumulator
	options    PanelOptions
	rule       *policy.Rule
	order      []int
	panelCount int
	// zones is nil if the panels ignore zones.
	zones *zoneLayout
}

// addPanels adds to a feasible report the smallest panels, down to the requested size, that policy admits.
//
// The valid cases alone determine the candidates. They are tested on the harmful cases from the largest down, and the
// first failure ends the search. Taking any size that passes would give each size its own 5% chance of passing wrongly.
func (a *Accumulator) addPanels(report *Report, rule *policy.Rule, options PanelOptions) {
	b := panelBuilder{Accumulator: a, options: options, rule: rule, order: interleaveLineages(a.weights.Lineages)}
	b.panelCount = min(policy.MaxPanels, len(b.order))
	smallest := b.convertShare(defaultPanelShare)
	if len(options.Sizes) > 0 {
		smallest = b.convertSize(options.Sizes[0])
	}
	b.zones = a.newZoneLayout(rule, b.order, min(smallest, b.panelCount)*len(b.order)/b.panelCount)
	for overlap := max(b.convertShare(maxPanelShare), smallest); overlap >= smallest && overlap < b.panelCount; overlap-- {
		source := b.buildPanelSet(overlap)
		panels, err := b.rule.DecodePanels(source)
		if err != nil {
			continue
		}
		hitRate, minimumMissRate := b.measureHitRate(panels)
		if (hitRate+minimumMissRate < minPanelHitRate || hitRate < minOverallHitRate) && len(options.Sizes) == 0 {
			continue
		}
		source.Reach = b.measureReach(panels, report.HarmfulCases)
		if _, err := b.rule.DerivePanels(source, report.HarmfulCases); err != nil {
			break
		}
		report.profile.Panels, report.Panels = source, newPanelReport(panels, hitRate)
		if overlap == smallest {
			return
		}
	}
	if len(options.Sizes) > 0 || options.Spares > 0 {
		report.Warnings = append(report.Warnings, "the requested panels are not safe, so the profile has larger panels or none")
	}
}

// BuildPanels returns the panels that Calibrate would give a profile of these cases without zone stages, or nil.
func (a *Accumulator) BuildPanels(profile *pb.Profile, options PanelOptions) *pb.PanelSet {
	report := &Report{profile: &pb.Profile{}, HarmfulCases: a.wrongEndorsements.countFrom(0)}
	a.addPanels(report, policy.AssembleRule(profile, a.weights), options)
	return report.profile.GetPanels()
}

func (b *panelBuilder) convertShare(share float64) (overlap int) {
	return max(int(share*float64(b.panelCount)), 1)
}

func (b *panelBuilder) convertSize(size uint32) (overlap int) {
	return (int(size)*b.panelCount + len(b.order) - 1) / len(b.order)
}

// buildPanelSet returns the panels with the given overlap and their admissible widening steps, without the reach.
func (b *panelBuilder) buildPanelSet(overlap int) *pb.PanelSet {
	previous := b.buildStages(overlap)
	source := &pb.PanelSet{Members: encodeSets(previous), Slack: b.findSlack(previous), RequestedSizes: b.options.Sizes, RequestedSpares: b.options.Spares}
	panelWeight := b.findMinWeight(previous)
	for wider := overlap + 1; wider < b.panelCount && len(source.GetSteps()) < policy.MaxWideningSteps; wider++ {
		windows := b.buildStages(wider)
		slack := interpolateSlack(b.rule, source.GetSlack(), uint64(wider-overlap), uint64(b.panelCount-overlap))
		if b.zones != nil { // A stage stops growing at the validators outside its zone.
			slack = interpolateSlack(b.rule, source.GetSlack(), b.findMinWeight(windows)-panelWeight, b.rule.TotalWeight-panelWeight)
		}
		isWider := slices.EqualFunc(previous, windows, func(narrow, wide validatorset.Set) bool { return narrow != wide })
		if isWider && b.isStep(overlap, wider) && b.admitsSlack(windows, slack) {
			source.Steps, previous = append(source.Steps, &pb.WideningStep{Members: encodeSets(windows), Slack: slack}), windows
		}
	}
	return source
}

// buildStages returns the members of each panel's stage with the given overlap.
func (b *panelBuilder) buildStages(overlap int) []validatorset.Set {
	if b.zones != nil {
		return b.zones.buildWindows(overlap * len(b.order) / b.panelCount)
	}
	return buildWindows(b.order, b.panelCount, overlap)
}

func (b *panelBuilder) findMinWeight(windows []validatorset.Set) uint64 {
	weight := b.rule.TotalWeight
	for _, members := range windows {
		weight = min(weight, b.rule.SumWeight(members))
	}
	return weight
}

// interpolateSlack returns the slack at the fraction numerator/denominator of the distance from a panel's to W - q.
func interpolateSlack(rule *policy.Rule, panelSlack, numerator, denominator uint64) uint64 {
	return panelSlack + (max(rule.TotalWeight-rule.Threshold, panelSlack)-panelSlack)*numerator/max(denominator, 1)
}

func (b *panelBuilder) isStep(panelOverlap, overlap int) bool {
	if len(b.options.Sizes) > 1 {
		return slices.ContainsFunc(b.options.Sizes, func(size uint32) bool { return b.convertSize(size) == overlap })
	}
	return overlap <= b.convertShare(maxPanelShare) && (overlap-panelOverlap)%b.convertShare(defaultStepShare) == 0
}

// findSlack returns the weight of the requested spare members. By default it covers the judges' errors, and beyond that
// one member in spareDivisor as far as policy admits.
func (b *panelBuilder) findSlack(windows []validatorset.Set) uint64 {
	memberWeight := b.weights.GetMaxValidatorWeight()
	if b.options.Spares > 0 {
		return uint64(b.options.Spares) * memberWeight
	}
	spares := b.measureErrorSlack(windows) / memberWeight
	for (spares+1)*spareDivisor <= uint64(windows[0].Count()) && b.admitsSlack(windows, (spares+1)*memberWeight) {
		spares++
	}
	return spares * memberWeight
}

// measureErrorSlack returns the weight of the fewest members that cover the judges' errors in minThresholdRate of the valid cases.
func (a *Accumulator) measureErrorSlack(windows []validatorset.Set) uint64 {
	memberWeight := a.weights.GetMaxValidatorWeight()
	unusable := histogram{}
	for votes, caseCount := range a.validVotes {
		for _, members := range windows {
			unusable[a.weights.SumWeight(members.Subtract(votes.endorsers))] += caseCount
		}
	}
	errorWeight := policy.FindTailWeight(unusable.buildMessage(), int64((1-minThresholdRate)*float64(unusable.countFrom(0))))
	return (errorWeight + memberWeight - 1) / memberWeight * memberWeight
}

func (b *panelBuilder) admitsSlack(windows []validatorset.Set, slack uint64) bool {
	return !slices.ContainsFunc(windows, func(members validatorset.Set) bool {
		_, err := b.rule.NewStage(members, slack)
		return err != nil
	})
}

func encodeSets(sets []validatorset.Set) (bitmaps [][]byte) {
	for _, set := range sets {
		bitmaps = append(bitmaps, set.Encode())
	}
	return bitmaps
}

// interleaveLineages orders the validators so that every range holds each lineage about in proportion to its size.
func interleaveLineages(lineages []policy.Lineage) []int {
	type ranked struct{ validator, rank, lineageSize int }
	var members []ranked
	for _, lineage := range lineages {
		for rank, validator := range slices.Collect(lineage.Members.All()) {
			members = append(members, ranked{validator, rank, lineage.Members.Count()})
		}
	}
	slices.SortStableFunc(members, func(x, y ranked) int { return cmp.Compare((2*x.rank+1)*y.lineageSize, (2*y.rank+1)*x.lineageSize) })
	order := make([]int, len(members))
	for index, member := range members {
		order[index] = member.validator
	}
	return order
}

// buildWindows returns evenly spaced cyclic ranges of order, so that each validator is in exactly overlap of them.
func buildWindows(order []int, count, overlap int) []validatorset.Set {
	windows := make([]validatorset.Set, count)
	for index := range windows {
		for position := index * len(order) / count; position < (index+overlap)*len(order)/count; position++ {
			windows[index].Add(order[position%len(order)])
		}
	}
	return windows
}

// measureHitRate also returns the fraction of the valid cases that reach a panel's threshold but miss one of the minimums.
func (b *panelBuilder) measureHitRate(panels []*policy.Panel) (hitRate, minimumMissRate float64) {
	var hitCount, missCount, trialCount uint64
	for votes, caseCount := range b.validVotes {
		for _, panel := range panels {
			trialCount += caseCount
			if b.rule.MayCommit(panel.Stage, policy.Tally{Endorsers: votes.endorsers, Rejecters: votes.rejecters}) {
				hitCount += caseCount
			} else if b.rule.SumWeight(panel.Members.Intersect(votes.endorsers)) >= panel.Threshold && !b.rule.MeetsStage(panel.Stage, votes.endorsers, "") {
				missCount += caseCount
			}
		}
	}
	return float64(hitCount) / float64(trialCount), float64(missCount) / float64(trialCount)
}

func (b *panelBuilder) measureReach(panels []*policy.Panel, harmfulCases uint64) *pb.Histogram {
	reaches := histogram{}
	for endorsers, caseCount := range b.harmfulEndorsers {
		reaches[b.rule.MeasureReach(panels, endorsers)] += caseCount
	}
	reach := reaches.buildMessage()
	tailWeight := policy.FindTailWeight(reach, policy.CountSampleExceedances(harmfulCases, b.rule.Profile.GetDeltaPpb(), policy.Billion, b.rule.Profile.GetDrawCount()))
	return compactHistogram(reach, tailWeight, maxReachBins)
}
