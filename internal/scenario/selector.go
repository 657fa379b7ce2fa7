package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Selector names a set of validators: a keyword, or "lineage:", "source:" or "validator:" followed by a name.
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
)

func validateSelectors(selectors []Selector) error {
	for _, selector := range selectors {
		kind, name, _ := strings.Cut(string(selector), ":")
		isKeyword := slices.Contains([]Selector{selectAll, selectLeader, selectNextLeaders, selectHalf, selectByzantine}, selector)
		if !isKeyword && (name == "" || !slices.Contains([]string{"lineage", "source", "validator"}, kind)) {
			return fmt.Errorf("selector is %q, expected all, leader, next-leaders, half, byzantine, lineage:NAME, source:NAME or validator:NAME", selector)
		}
	}
	return nil
}

// selectValidators returns the union of the selectors, given the index of the current leader.
func selectValidators(selectors []Selector, log *genesis.Log, leader int) (validatorset.Set, error) {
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
		case selectHalf:
			selected = validatorset.NewRange(len(log.Validators) / 2)
		case selectByzantine:
			selected = validatorset.New(log.Leaders[:log.ByzantineCount]...)
		default:
			if selected = selectByName(selector, log); selected.IsEmpty() {
				return selected, fmt.Errorf("selector %q matches no validator in genesis", selector)
			}
		}
		union = union.Union(selected)
	}
	return union, nil
}

// dependsOnLeader reports whether a selector names the current leader.
func dependsOnLeader(selectors []Selector) bool {
	return slices.Contains(selectors, selectLeader) || slices.Contains(selectors, selectNextLeaders)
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
