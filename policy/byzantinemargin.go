package policy

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/validatorset"
)

// CheckByzantineMargin returns an error, which continues a sentence about the domain, unless some stage that every
// proposal has can commit with validators, less any f of them. It skips the threshold or minimum of all validators
// if none of its weight is absent, because that is then as tolerant as the profile made it.
func (r *Rule) CheckByzantineMargin(validators validatorset.Set) error {
	var firstErr error
	for _, stage := range r.ListStages(nil) {
		err := r.checkStageMargin(stage, validators)
		if err == nil {
			return nil
		}
		if firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

func (r *Rule) checkStageMargin(stage *Stage, validators validatorset.Set) error {
	findShortfall := func(members validatorset.Set, required uint64) (remaining uint64, isShort bool) {
		present := members.Intersect(validators)
		remaining = r.SumWeight(present) - r.SumByzantineWeight(present)
		return remaining, remaining < required && (stage.omitsZone || r.SumWeight(present) < r.SumWeight(members))
	}
	if weight, isShort := findShortfall(stage.Members, stage.Threshold); isShort {
		return fmt.Errorf("keeps the weight %d, and its threshold is %d", weight, stage.Threshold)
	}
	for index, lineage := range stage.Lineages {
		if weight, isShort := findShortfall(lineage.Members, r.GetMinimum(index)); isShort {
			return fmt.Errorf("keeps the weight %d of lineage %q, whose minimum is %d",
				weight, r.Lineages[index].Name, r.GetMinimum(index))
		}
	}
	return nil
}
