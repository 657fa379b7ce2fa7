package calibration

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// minPanelHitRate keeps the 99th percentile of the latency in the first stage.
	minPanelHitRate = 0.995
	// maxPanelShare is the fraction of the validators above which a panel saves too little for its risk.
	maxPanelShare = 0.75
	// maxReachBins bounds the bytes that the histogram of the panels adds to a receipt.
	maxReachBins = 24
)

// voteSets holds the validators that endorsed and that rejected one case.
type voteSets struct{ endorsers, rejecters validatorset.Set }

// PanelReport describes the panels of a profile. Size, Weight and Threshold are those of the first panel.
type PanelReport struct {
	Count     int    `json:"count"`
	Size      int    `json:"size"`
	Weight    uint64 `json:"weight"`
	Threshold uint64 `json:"threshold"`
	// HitRate is the fraction of the valid cases that a panel commits if all its members vote.
	HitRate float64 `json:"hit_rate"`
}

// Summarize returns the report in one line.
func (p *PanelReport) Summarize() string {
	return fmt.Sprintf("%d of %d validators each, with threshold %d of %d, commit %.2f%% of the valid cases", p.Count, p.Size, p.Threshold, p.Weight, 100*p.HitRate)
}

// RemovePanels makes all validators judge every proposal under the report's profile.
func (r *Report) RemovePanels() { r.Panels, r.profile.Panels = nil, nil }

// addPanels adds to a feasible report the smallest panels that policy admits and that reach minPanelHitRate,
// with the highest threshold that does so.
//
// The valid cases alone determine the candidates. They are tested on the harmful cases from the largest down, and the
// first failure ends the search. Taking any size that passes would give each size its own 5% chance of passing wrongly.
func (a *Accumulator) addPanels(report *Report) {
	rule := policy.AssembleRule(report.profile, a.weights)
	order := interleaveLineages(a.weights.Lineages)
	panelCount := min(policy.MaxPanels, len(order))
	for overlap := int(maxPanelShare * float64(panelCount)); overlap > 0; overlap-- {
		panels, hitRate := a.findPanelThreshold(rule, buildWindows(order, panelCount, overlap))
		if panels == nil {
			continue
		}
		source := a.buildPanelSet(rule, panels, report.HarmfulCases)
		if _, err := rule.DerivePanels(source, report.HarmfulCases); err != nil {
			return
		}
		first := panels[0]
		report.profile.Panels = source
		report.Panels = &PanelReport{Count: len(panels), Size: first.Members.Count(), Weight: first.Weight, Threshold: first.Threshold, HitRate: hitRate}
	}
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

// findPanelThreshold raises the slack by one validator at a time until the panels reach minPanelHitRate.
// It returns nil if the threshold becomes too low first.
func (a *Accumulator) findPanelThreshold(rule *policy.Rule, windows []validatorset.Set) (panels []*policy.Panel, hitRate float64) {
	for slack := uint64(0); hitRate < minPanelHitRate; slack += a.weights.GetMaxValidatorWeight() {
		panels = panels[:0]
		for _, members := range windows {
			stage, err := rule.NewStage(members, slack)
			if err != nil {
				return nil, 0
			}
			panels = append(panels, rule.NewPanel(uint32(len(panels)+1), stage))
		}
		hitRate = a.measureHitRate(rule, panels)
	}
	return panels, hitRate
}

func (a *Accumulator) measureHitRate(rule *policy.Rule, panels []*policy.Panel) float64 {
	var hitCount, trialCount uint64
	for votes, caseCount := range a.validVotes {
		for _, panel := range panels {
			trialCount += caseCount
			if rule.MeetsPanel(panel, votes.endorsers, votes.rejecters) {
				hitCount += caseCount
			}
		}
	}
	return float64(hitCount) / float64(trialCount)
}

func (a *Accumulator) buildPanelSet(rule *policy.Rule, panels []*policy.Panel, harmfulCases uint64) *pb.PanelSet {
	reaches := histogram{}
	for endorsers, caseCount := range a.harmfulEndorsers {
		reaches[rule.MeasureReach(panels, endorsers)] += caseCount
	}
	reach := reaches.buildMessage()
	tailWeight := policy.FindTailWeight(reach, policy.CountAllowedExceedances(harmfulCases, rule.Profile.GetDeltaPpb(), policy.Billion))
	source := &pb.PanelSet{Slack: panels[0].Weight - panels[0].Threshold, Reach: compactHistogram(reach, tailWeight, maxReachBins)}
	for _, panel := range panels {
		source.Members = append(source.Members, panel.Members.Encode())
	}
	return source
}
