package calibration

import (
	"slices"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// ZoneReport says whether a domain commits without one zone.
type ZoneReport struct {
	Name           string `json:"name"`
	ValidatorCount int    `json:"validators"`
	IsSurvived     bool   `json:"survived"`
	// Reason says why commits stop without the zone.
	Reason string `json:"reason,omitempty"`
	// CommitRate is the fraction of the valid cases that commit without the zone.
	CommitRate float64 `json:"commit_rate"`
	// Margin is the weight that may be missing beside the zone. It is negative if too little remains.
	Margin int64 `json:"margin"`
}

func (a *Accumulator) getRemainder(zone policy.Zone) validatorset.Set {
	return validatorset.NewRange(len(a.validators)).Subtract(zone.Members).Subtract(a.weights.Quarantined)
}

// addZoneStages gives the rule and its profile a stage for each zone whose loss q does not tolerate.
//
// The valid cases alone determine the candidates. They are tested on the harmful cases in ascending order of slack, and
// the first failure ends the search, as in addPanels. The result is false after a failure: no panel may be tested then.
func (a *Accumulator) addZoneStages(rule *policy.Rule) (hasPassed bool) {
	var targets []*pb.ZoneStage
	var maxSlack uint64
	for _, zone := range policy.ListZones(a.validators) {
		if target := a.findZoneStage(rule, zone); target != nil {
			targets, maxSlack = append(targets, target), max(maxSlack, target.GetSlack())
		}
	}
	memberWeight, harmfulCases := a.weights.GetMaxValidatorWeight(), a.wrongEndorsements.countFrom(0)
	for slack := uint64(0); len(targets) > 0 && slack < maxSlack+memberWeight; slack += memberWeight {
		candidate, source := policy.AssembleRule(rule.Profile, a.weights), &pb.ZoneStageSet{}
		for _, target := range targets {
			source.Stages = append(source.Stages, &pb.ZoneStage{Members: target.GetMembers(), Slack: min(slack, target.GetSlack())})
		}
		err := candidate.SetZoneStages(source.GetStages())
		for endorsers, caseCount := range a.harmfulEndorsers {
			if candidate.MeasureReach(nil, endorsers) == candidate.TotalWeight {
				source.ReachingCases += caseCount
			}
		}
		if err != nil || !candidate.AllowsReachingCases(source.GetReachingCases(), harmfulCases) {
			return false
		}
		*rule, rule.Profile.ZoneStages = *candidate, source
	}
	return true
}

// findZoneStage returns the zone's stage with the largest useful slack. It returns nil if no stage can commit
// without the zone, or if q is no higher than that stage's threshold.
func (a *Accumulator) findZoneStage(rule *policy.Rule, zone policy.Zone) *pb.ZoneStage {
	spareCount := len(a.validators) - zone.Members.Count() - signing.GetQuorumSize(len(a.validators))
	if spareCount < 0 {
		return nil
	}
	members, memberWeight := a.getRemainder(zone), a.weights.GetMaxValidatorWeight()
	weight, panelWeight := rule.SumWeight(members), uint64(defaultPanelShare*float64(rule.TotalWeight))
	// The slack is that of a default widening step of this weight, and covers at least the judges' own errors
	// together with as many silent liars as ordering then tolerates.
	liarWeight := uint64(min(a.byzantineCount, spareCount)) * memberWeight
	slack := max(interpolateSlack(rule, panelWeight/spareDivisor, weight-min(panelWeight, weight), rule.TotalWeight-panelWeight), a.measureErrorSlack([]validatorset.Set{members})+liarWeight)
	for ; weight < rule.Threshold+slack; slack -= min(memberWeight, slack) {
		source := &pb.ZoneStage{Members: members.Encode(), Slack: slack}
		if _, err := rule.DecodeZoneStage(source); err == nil {
			return source
		}
		if slack == 0 {
			break
		}
	}
	return nil
}

func (a *Accumulator) listZoneReports(rule *policy.Rule) (reports []ZoneReport) {
	for _, zone := range policy.ListZones(a.validators) {
		report := ZoneReport{Name: zone.Name, ValidatorCount: zone.Members.Count(), Margin: rule.GetPanelMargin(a.getRemainder(zone), nil)}
		if err := policy.CheckZoneLoss(zone, a.validators, rule); err != nil {
			report.Reason = err.Error()
		} else {
			report.IsSurvived, report.CommitRate = true, a.measureCommitRateUnder(rule, zone.Members, validatorset.Set{})
		}
		reports = append(reports, report)
	}
	return reports
}

// zoneLayout builds panels that each omit a zone, and that span as few of the others as the lineages allow.
// All zones have the same number of panels. In each lineage, a panel has a cyclic range of the members outside its zone.
type zoneLayout struct {
	lineages []policy.Lineage
	// order is the result of interleaveLineages. A stage has as many members of a lineage as a prefix of order.
	order []int
	// remainders holds, by zone and lineage, the members outside the zone, in cyclic order of their zones.
	remainders    [][][]int
	panelsPerZone int
}

// newZoneLayout returns nil unless the rule survives a zone that is larger than the default slack of a panel of panelSize.
func (a *Accumulator) newZoneLayout(rule *policy.Rule, order []int, panelSize int) *zoneLayout {
	layout, zones := &zoneLayout{lineages: rule.Lineages, order: order}, policy.ListZones(a.validators)
	for index, zone := range zones {
		if zone.Members.Count()*spareDivisor <= panelSize || policy.CheckZoneLoss(zone, a.validators, rule) != nil {
			continue
		}
		remainder := make([][]int, len(rule.Lineages))
		for _, other := range slices.Concat(zones[index+1:], zones[:index]) {
			for number, lineage := range rule.Lineages {
				remainder[number] = slices.AppendSeq(remainder[number], lineage.Members.Intersect(other.Members).All())
			}
		}
		layout.remainders = append(layout.remainders, remainder)
	}
	if len(layout.remainders) == 0 {
		return nil
	}
	// Each panel adds risk, so take the fewest that minimize the busiest validator's share of the proposals after a loss.
	layout.panelsPerZone = 1
	for count := 2; count*len(layout.remainders) <= policy.MaxPanels; count++ {
		candidate := *layout
		if candidate.panelsPerZone = count; candidate.findMaxShare(panelSize) < layout.findMaxShare(panelSize) {
			layout = &candidate
		}
	}
	return layout
}

// findMaxShare returns the largest fraction of one zone's panels that have the same validator.
func (l *zoneLayout) findMaxShare(panelSize int) float64 {
	maxCount := 0
	for windows := range slices.Chunk(l.buildWindows(panelSize), l.panelsPerZone) {
		var counts [validatorset.MaxValidators]int
		for _, window := range windows {
			for validator := range window.All() {
				counts[validator]++
			}
		}
		maxCount = max(maxCount, slices.Max(counts[:]))
	}
	return float64(maxCount) / float64(l.panelsPerZone)
}

// buildWindows returns each panel's stage with up to size members. It contains the panel's stages of all smaller sizes.
func (l *zoneLayout) buildWindows(size int) []validatorset.Set {
	windows, prefix := make([]validatorset.Set, len(l.remainders)*l.panelsPerZone), validatorset.New(l.order[:size]...)
	for index := range windows {
		for number, members := range l.remainders[index/l.panelsPerZone] {
			first := index % l.panelsPerZone * len(members) / l.panelsPerZone
			for offset := range min(l.lineages[number].Members.Intersect(prefix).Count(), len(members)) {
				windows[index].Add(members[(first+offset)%len(members)])
			}
		}
	}
	return windows
}
