package policy

import (
	"errors"
	"maps"
	"slices"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// NewRule accepts the profiles of earlier releases, because their receipts must verify. This file finds the faults of those profiles.

// These are the results of Rule.GetDefect.
var (
	ErrReducedSample    = errors.New("its profile omits the near-duplicates of its sample, so its delta may not hold")
	ErrSplitFaultDomain = errors.New("lineages or sources whose names differ only in case reach a threshold of its profile together with f validators")
)

// GetDefect returns why blocks from version 5 on commit nothing under the rule, or nil. It is nil for a stated rule and for nil.
func (r *Rule) GetDefect() error {
	if r == nil {
		return nil
	}
	return r.defect
}

func (r *Rule) findDefect() error {
	if IsFromReducedSample(r.Profile) {
		return ErrReducedSample
	}
	stages := slices.Clone(r.ListStages(nil))
	for _, panel := range r.Panels {
		stages = append(stages, panel.Stages...)
	}
	for _, members := range r.splitFaultDomains {
		if slices.ContainsFunc(stages, func(stage *Stage) bool {
			return r.sumCommonWeight(&stage.Members, &members)+stage.ByzantineWeight >= stage.Threshold
		}) {
			return ErrSplitFaultDomain
		}
	}
	return nil
}

// IsFromReducedSample reports whether release 0.4 derived the profile from a sample. It left near-duplicates out,
// and with them wrong endorsements, so the profile's delta may not hold.
func IsFromReducedSample(profile *pb.Profile) bool {
	return profile.GetDrawCount() > 0 && strings.HasSuffix(profile.GetProvenance(), "; --min-distance 0.2")
}

// FindSplitFaultDomains returns the members of each lineage or source that validators spell in several letter cases,
// by its name in lower case after "lineage " or "source ". It ignores quarantined validators.
func FindSplitFaultDomains(validators []*pb.Validator) map[string]validatorset.Set {
	members, spellings := map[string]validatorset.Set{}, map[string]map[string]bool{}
	addMember := func(index int, name string) {
		// The case tables of Unicode vary by build, and the result must not.
		folded := strings.Map(func(character rune) rune {
			if 'A' <= character && character <= 'Z' {
				return character - 'A' + 'a'
			}
			return character
		}, name)
		if spellings[folded] == nil {
			spellings[folded] = map[string]bool{}
		}
		members[folded], spellings[folded][name] = members[folded].Union(validatorset.New(index)), true
	}
	for index, validator := range validators {
		if validator.GetQuarantined() {
			continue
		}
		addMember(index, "lineage "+validator.GetLineage())
		for _, source := range validator.GetSources() {
			addMember(index, "source "+source)
		}
	}
	maps.DeleteFunc(members, func(folded string, _ validatorset.Set) bool { return len(spellings[folded]) == 1 })
	return members
}
