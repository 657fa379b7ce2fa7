package genesis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// validateZones requires that all validators have a zone, or none.
func validateZones(validators []*pb.Validator) error {
	zones := policy.ListZones(validators)
	if len(zones) == 0 {
		return nil
	}
	if len(zones) > policy.MaxZones {
		return fmt.Errorf("the validators have %d zones, expected at most %d", len(zones), policy.MaxZones)
	}
	for _, validator := range validators {
		name := validator.GetZone()
		if name == "" {
			return fmt.Errorf("validator %q has no zone, but others have one; give a zone to all validators or to none", validator.GetName())
		}
		if err := validateName("zone", name); err != nil {
			return fmt.Errorf("validator %q: %w", validator.GetName(), err)
		}
		// A zone that is split by its spelling would seem small enough to lose.
		if index := slices.IndexFunc(zones, func(zone policy.Zone) bool { return zone.Name != name && strings.EqualFold(zone.Name, name) }); index >= 0 {
			return fmt.Errorf("zone %q of validator %q differs only in case from zone %q", name, validator.GetName(), zones[index].Name)
		}
	}
	return nil
}

// alternateZones reorders leaders within each lineage, so that each comes from the zone that has not led for longest.
// The loss of a zone then costs few consecutive terms. Without zones, it changes nothing.
func alternateZones(leaders []int, validators []*pb.Validator) []int {
	lastTerms := map[string]int{}
	for term, first := range leaders {
		selected := term
		for index := term; index < len(leaders); index++ {
			candidate := validators[leaders[index]]
			if candidate.GetLineage() == validators[first].GetLineage() && cmp.Less(lastTerms[candidate.GetZone()], lastTerms[validators[leaders[selected]].GetZone()]) {
				selected = index
			}
		}
		leaders[term], leaders[selected] = leaders[selected], leaders[term]
		lastTerms[validators[leaders[term]].GetZone()] = term + 1
	}
	return leaders
}
