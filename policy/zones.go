package policy

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// MaxZones is the largest number of zones in a committee, and of zone stages in a profile.
const MaxZones = 16

// Zone is a set of validators whose hosts can fail together.
type Zone struct {
	Name    string
	Members validatorset.Set
}

// ListZones returns the zones in ascending order of name. A validator with an empty zone belongs to none.
func ListZones(validators []*pb.Validator) (zones []Zone) {
	for member, validator := range validators {
		if validator.GetZone() == "" {
			continue
		}
		index, isFound := slices.BinarySearchFunc(zones, validator.GetZone(), func(zone Zone, name string) int { return cmp.Compare(zone.Name, name) })
		if !isFound {
			zones = slices.Insert(zones, index, Zone{Name: validator.GetZone()})
		}
		zones[index].Members.Add(member)
	}
	return zones
}

// CheckZoneLoss returns nil if the validators outside the zone can order blocks and commit, and otherwise the cause.
// With a nil rule it checks what no calibration could change, and assumes that a lineage of more than two members gets a minimum.
func CheckZoneLoss(zone Zone, validators []*pb.Validator, rule *Rule) error {
	remaining := validatorset.NewRange(len(validators)).Subtract(zone.Members)
	if quorumSize := signing.GetQuorumSize(len(validators)); remaining.Count() < quorumSize {
		return fmt.Errorf("%d validators remain and ordering needs %d; a zone may have at most %d", remaining.Count(), quorumSize, len(validators)-quorumSize)
	}
	for index, lineage := range groupByLineage(validators) {
		outside := lineage.Members.Intersect(remaining)
		if rule == nil && lineage.Members.Count() > maxMinimumMembers && outside.Count() < maxMinimumMembers ||
			rule != nil && rule.SumWeight(outside) < rule.GetMinimum(index) {
			return fmt.Errorf("%d of the %d members of lineage %q remain, too few for its minimum; spread it over the zones", outside.Count(), lineage.Members.Count(), lineage.Name)
		}
	}
	if rule != nil && !rule.MeetsCommitCondition(remaining, nil, "") {
		return fmt.Errorf("the weight %d remains, the threshold is %d, and the profile has no stage without the zone; calibrate with the current zones, or with a larger delta",
			rule.SumWeight(remaining), rule.Threshold)
	}
	return nil
}

// CanDecide reports whether a new proposal commits in some stage if exactly the validators endorse it.
func (r *Rule) CanDecide(validators validatorset.Set, waivedLineage string) bool {
	return r.MeetsCommitCondition(validators, nil, waivedLineage) ||
		slices.ContainsFunc(r.Panels, func(panel *Panel) bool { return r.MeetsCommitCondition(validators, panel, waivedLineage) })
}

// GetMargin returns the largest weight by which the validators exceed the threshold of any stage. It ignores the minimums.
func (r *Rule) GetMargin(validators validatorset.Set) int64 {
	margin := r.GetPanelMargin(validators, nil)
	for _, panel := range r.Panels {
		margin = max(margin, r.GetPanelMargin(validators, panel))
	}
	return margin
}

// GetPanelMargin is GetMargin for the stages of a proposal with the panel. Every proposal has those of a nil panel.
func (r *Rule) GetPanelMargin(validators validatorset.Set, panel *Panel) int64 {
	margin := -int64(r.TotalWeight)
	for _, stage := range r.ListStages(panel) {
		margin = max(margin, int64(r.sumCommonWeight(&stage.Members, &validators))-int64(stage.Threshold))
	}
	return margin
}

// ListZoneStages returns the stages that omit a zone. The caller must not modify the slice.
func (r *Rule) ListZoneStages() []*Stage { return r.committee.commitStages[1:] }

// SetZoneStages is for a rule from AssembleRule that has no panels yet. Unlike NewRule, it does not check the stages against delta.
func (r *Rule) SetZoneStages(sources []*pb.ZoneStage) error {
	stages := []*Stage{r.committee.Stage}
	for index, source := range sources {
		stage, err := r.DecodeZoneStage(source)
		if err != nil {
			return fmt.Errorf("zone stage %d: %w", index+1, err)
		}
		stages = append(stages, stage)
	}
	r.committee.commitStages = stages
	return nil
}

// DecodeZoneStage is NewStage for a stage that omits a zone. No later stage could replace its members, so it needs
// no spare member, may lack a lineage whose minimum is 0, and has the whole r_l: a part of it could be below the weight of f liars.
func (r *Rule) DecodeZoneStage(source *pb.ZoneStage) (*Stage, error) {
	members, err := validatorset.Decode(source.GetMembers(), len(r.effective))
	if err != nil {
		return nil, err
	}
	if lineages := r.ListMissedMinimums(members, ""); len(lineages) > 0 {
		return nil, fmt.Errorf("it cannot reach the minimums of the lineages %q", lineages)
	}
	stage, err := r.buildCheckedStage(members, source.GetSlack())
	if err != nil {
		return nil, err
	}
	stage.omitsZone = true
	for index, whole := range r.committee.Lineages {
		stage.Lineages[index].RejectionBudget = whole.RejectionBudget
	}
	return stage, nil
}

// AllowsReachingCases reports whether stages meet the profile's delta if reachingCases of the harmful cases reach one of them.
func (r *Rule) AllowsReachingCases(reachingCases, harmfulCases uint64) bool {
	return reachingCases <= harmfulCases && int64(reachingCases) <= CountSampleExceedances(harmfulCases, r.Profile.GetDeltaPpb(), Billion, r.Profile.GetDrawCount())
}

func (r *Rule) deriveZoneStages(source *pb.ZoneStageSet, harmfulCases uint64) error {
	if count := len(source.GetStages()); count == 0 || count > MaxZones || r.Profile.GetVersion() == Version1 {
		return fmt.Errorf("profile of version %d has %d zone stages, expected version %d and 1 to %d", r.Profile.GetVersion(), count, Version, MaxZones)
	}
	if !r.AllowsReachingCases(source.GetReachingCases(), harmfulCases) {
		return fmt.Errorf("zone stages exceed delta %s: %d of %d harmful cases reach a threshold", FormatPPB(r.Profile.GetDeltaPpb()), source.GetReachingCases(), harmfulCases)
	}
	return r.SetZoneStages(source.GetStages())
}
