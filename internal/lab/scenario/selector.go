package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Selector names a set of validators: a keyword, "followers:" and a percentage, or "lineage:", "source:", "zone:" or "validator:" followed by a name.
type Selector string

const (
	selectAll    Selector = "all"
	selectLeader Selector = "leader"
	// selectHalf is the validators with the lower indexes.
	selectHalf Selector = "half"
	// selectByzantine is the leaders of the first f terms.
	selectByzantine Selector = "byzantine"
	// selectNextLeaders is f consecutive leaders, from the current one.
	selectNextLeaders Selector = "next-leaders"
	// selectLeaderZone is the zone of the current leader.
	selectLeaderZone Selector = "leader-zone"
	// selectRemoteLeaders is the next f leaders outside that zone.
	selectRemoteLeaders Selector = "remote-leaders"
)

// leaderKeywords are the keywords that depend on the current leader.
var leaderKeywords = []Selector{selectLeader, selectNextLeaders, selectLeaderZone, selectRemoteLeaders}

func validateSelectors(selectors []Selector) error {
	for _, selector := range selectors {
		kind, name, _ := strings.Cut(string(selector), ":")
		isKeyword := slices.Contains(append([]Selector{selectAll, selectHalf, selectByzantine}, leaderKeywords...), selector)
		if _, isSample := selector.parseFollowerPercent(); !isKeyword && !isSample && (name == "" || !slices.Contains([]string{"lineage", "source", "zone", "validator"}, kind)) {
			return fmt.Errorf("selector is %q, expected all, leader, next-leaders, leader-zone, remote-leaders, half, byzantine, followers:PERCENT%%, lineage:NAME, source:NAME, zone:NAME or validator:NAME", selector)
		}
	}
	return nil
}

// selectValidators returns the union of the selectors, given the index of the current leader.
// A sample of followers avoids the validators in faulty.
func selectValidators(selectors []Selector, log *genesis.Log, leader int, faulty validatorset.Set) (validatorset.Set, error) {
	var union validatorset.Set
	for _, selector := range selectors {
		var selected validatorset.Set
		switch selector {
		case selectAll:
			selected = validatorset.NewRange(len(log.Validators))
		case selectLeader:
			selected = validatorset.New(leader)
		case selectNextLeaders:
			selected = validatorset.New(listLeadersFrom(log, leader)[:log.ByzantineCount]...)
		case selectLeaderZone, selectRemoteLeaders:
			zone := log.Validators[leader].GetZone()
			if zone == "" {
				return selected, fmt.Errorf("selector %q needs a cluster that was created with --zones", selector)
			}
			if selected = selectByName(Selector("zone:"+zone), log); selector == selectRemoteLeaders {
				remote := slices.DeleteFunc(listLeadersFrom(log, leader), selected.Contains)
				selected = validatorset.New(remote[:min(log.ByzantineCount, len(remote))]...)
			}
		case selectHalf:
			selected = validatorset.NewRange(len(log.Validators) / 2)
		case selectByzantine:
			selected = validatorset.New(log.Leaders[:log.ByzantineCount]...)
		default:
			if percent, isSample := selector.parseFollowerPercent(); isSample {
				selected = sampleValidators(log, percent, faulty.Union(validatorset.New(leader)))
			} else if selected = selectByName(selector, log); selected.IsEmpty() {
				return selected, fmt.Errorf("selector %q matches no validator in genesis", selector)
			}
		}
		union = union.Union(selected)
	}
	return union, nil
}

func (s Selector) parseFollowerPercent() (percent float64, isValid bool) {
	text, hasPrefix := strings.CutPrefix(string(s), "followers:")
	text, hasSuffix := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(text, 64)
	return percent, hasPrefix && hasSuffix && err == nil && percent > 0 && percent <= 100
}

// sampleValidators draws percent of the committee, at least one validator, as evenly from the lineages as possible.
func sampleValidators(log *genesis.Log, percent float64, excluded validatorset.Set) validatorset.Set {
	candidates := slices.DeleteFunc(rand.Perm(len(log.Validators)), excluded.Contains)
	ranks, countByLineage := map[int]int{}, map[string]int{}
	for _, validator := range slices.Concat(slices.Collect(excluded.All()), candidates) {
		lineage := log.Validators[validator].GetLineage()
		ranks[validator] = countByLineage[lineage]
		countByLineage[lineage]++
	}
	slices.SortStableFunc(candidates, func(left, right int) int { return ranks[left] - ranks[right] })
	sampleSize := max(int(math.Round(percent/100*float64(len(log.Validators)))), 1)
	return validatorset.New(candidates[:min(sampleSize, len(candidates))]...)
}

// dependsOnLeader reports whether a selector names or excludes the current leader.
func dependsOnLeader(selectors []Selector) bool {
	return slices.ContainsFunc(selectors, func(selector Selector) bool {
		_, isSample := selector.parseFollowerPercent()
		return isSample || slices.Contains(leaderKeywords, selector)
	})
}

// listLeadersFrom returns the leader rotation from leader, or from its start if leader is negative.
func listLeadersFrom(log *genesis.Log, leader int) []int {
	start := max(slices.Index(log.Leaders, leader), 0)
	return slices.Concat(log.Leaders[start:], log.Leaders[:start])
}

func selectByName(selector Selector, log *genesis.Log) validatorset.Set {
	kind, name, _ := strings.Cut(string(selector), ":")
	var selected validatorset.Set
	for index, validator := range log.Validators {
		if (kind == "validator" && validator.GetName() == name) ||
			(kind == "lineage" && validator.GetLineage() == name) ||
			(kind == "zone" && validator.GetZone() == name) ||
			(kind == "source" && slices.Contains(validator.GetSources(), name)) {
			selected.Add(index)
		}
	}
	return selected
}

func listValidatorNames(log *genesis.Log, set validatorset.Set) []string {
	var names []string
	for index := range set.All() {
		names = append(names, log.Validators[index].GetName())
	}
	return names
}
