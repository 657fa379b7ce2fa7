package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// unlistedWeight is the weight of an ordinary validator beside heavy ones. It makes rounding negligible.
	unlistedWeight = 100
)

// Shape assigns lineages, retrieval sources, weights and zones to a committee of any size.
type Shape struct {
	// LineageCount is reduced to the number of validators if that is smaller.
	LineageCount int `toml:"lineage_count"`
	// ZoneCount is the number of zones of equal size, or 0 for none.
	ZoneCount int `toml:"zone_count"`
	// LineageShares gives the listed lineages a fraction of the configured weight. The others split the rest.
	LineageShares map[string]float64 `toml:"lineage_shares"`
	// SharedSources maps additional retrieval sources to the lineages that use them.
	SharedSources map[string][]string `toml:"shared_sources"`
	// ShareBudgetFactor divided by the number of lineages is the profiles' max_lineage_share.
	ShareBudgetFactor float64 `toml:"share_budget_factor"`
	// HasPanels lets calibration add panels to the profiles.
	HasPanels    bool                     `toml:"panels"`
	PanelOptions calibration.PanelOptions `toml:"panel_options"`
	// BlockIntervalMs and LeaderTimeoutMs replace the genesis defaults unless they are 0.
	BlockIntervalMs int64 `toml:"block_interval_ms"`
	LeaderTimeoutMs int64 `toml:"leader_timeout_ms"`
}

func (s *Shape) validate() error {
	if s.LineageCount < 1 || s.LineageCount > validatorset.MaxValidators {
		return fmt.Errorf("cluster.lineage_count is %d, expected 1 to %d", s.LineageCount, validatorset.MaxValidators)
	}
	if s.ZoneCount < 0 || s.ZoneCount > policy.MaxZones {
		return fmt.Errorf("cluster.zone_count is %d, expected 0 to %d", s.ZoneCount, policy.MaxZones)
	}
	if !isBetween(s.ShareBudgetFactor, 1, validatorset.MaxValidators) {
		return fmt.Errorf("cluster.share_budget_factor is %v, expected 1 to %d", s.ShareBudgetFactor, validatorset.MaxValidators)
	}
	for _, lineage := range slices.Sorted(maps.Keys(s.LineageShares)) {
		if share := s.LineageShares[lineage]; !isBetween(share, 0.001, 0.99) {
			return fmt.Errorf("cluster.lineage_shares.%s is %v, expected 0.001 to 0.99", lineage, share)
		}
	}
	if sum := s.sumShares(); sum > 0.99 {
		return fmt.Errorf("cluster.lineage_shares add up to %v, expected at most 0.99", sum)
	}
	return nil
}

func (s *Shape) sumShares() float64 {
	sum := 0.0
	for _, share := range slices.Sorted(maps.Values(s.LineageShares)) {
		sum += share
	}
	return sum
}

// GetMaxSharePPB returns the share budget for a committee.
func (s *Shape) GetMaxSharePPB(validatorCount int) uint64 {
	share := s.ShareBudgetFactor / float64(min(s.LineageCount, validatorCount))
	return min(uint64(math.Ceil(share*policy.Billion)), policy.Billion)
}

// FormatValidatorName returns the name of the validator that joins as the given number.
func FormatValidatorName(number int) string { return fmt.Sprintf("validator-%02d", number) }

// BuildValidators returns validators without keys. Lineages and ordinary sources form a Latin square,
// so each source has users in every lineage once there are enough validators.
func (s *Shape) BuildValidators(validatorCount int) ([]*pb.Validator, error) {
	if validatorCount < genesis.MinValidators || validatorCount > validatorset.MaxValidators {
		return nil, fmt.Errorf("validator count is %d, expected %d to %d", validatorCount, genesis.MinValidators, validatorset.MaxValidators)
	}
	if s.ZoneCount > validatorCount {
		return nil, fmt.Errorf("zone count is %d, expected at most the %d validators", s.ZoneCount, validatorCount)
	}
	lineageCount := min(s.LineageCount, validatorCount)
	validators := make([]*pb.Validator, validatorCount)
	members := map[string][]*pb.Validator{}
	for index := range validators {
		validator := &pb.Validator{
			Name:         FormatValidatorName(index),
			Lineage:      fmt.Sprintf("lineage-%d", index%lineageCount),
			Sources:      []string{fmt.Sprintf("source-%d", (index+index/lineageCount)%lineageCount)},
			Weight:       1,
			Zone:         s.assignZone(index, validatorCount),
			JudgeVersion: simulated.Version,
		}
		validators[index] = validator
		members[validator.Lineage] = append(members[validator.Lineage], validator)
	}
	for _, lineage := range slices.Concat(append(slices.Collect(maps.Values(s.SharedSources)), slices.Collect(maps.Keys(s.LineageShares)))...) {
		if members[lineage] == nil {
			return nil, fmt.Errorf("cluster names the lineage %q, expected lineage-0 to lineage-%d", lineage, lineageCount-1)
		}
	}
	for _, source := range slices.Sorted(maps.Keys(s.SharedSources)) {
		for _, validator := range validators {
			if slices.Contains(s.SharedSources[source], validator.Lineage) {
				validator.Sources = append(validator.Sources, source)
			}
		}
	}
	if len(s.LineageShares) == lineageCount {
		return nil, fmt.Errorf("cluster.lineage_shares lists all %d lineages, expected at least one to hold the remainder", lineageCount)
	}
	if len(s.LineageShares) > 0 {
		s.assignWeights(validators, members)
	}
	return validators, nil
}

// assignZone gives each zone a range of indexes, and so a part of every lineage. If the remainder of the division would
// make a zone too large to lose, as with 64 validators in 3 zones, it forms one more zone.
func (s *Shape) assignZone(index, validatorCount int) string {
	if s.ZoneCount == 0 {
		return ""
	}
	number := index * s.ZoneCount / validatorCount
	if size := validatorCount / s.ZoneCount; size == validatorCount-signing.GetQuorumSize(validatorCount) {
		number = index / size
	}
	return fmt.Sprintf("zone-%d", number)
}

func (s *Shape) assignWeights(validators []*pb.Validator, members map[string][]*pb.Validator) {
	unlistedCount := len(validators)
	for lineage := range s.LineageShares {
		unlistedCount -= len(members[lineage])
	}
	totalWeight := float64(unlistedCount*unlistedWeight) / (1 - s.sumShares())
	for _, validator := range validators {
		validator.Weight = unlistedWeight
		if share, isListed := s.LineageShares[validator.Lineage]; isListed {
			validator.Weight = uint32(math.Round(share * totalWeight / float64(len(members[validator.Lineage]))))
		}
	}
}
