package justification

import (
	"fmt"
	"iter"

	"github.com/tidwall/gjson"
)

// maxRecordCost bounds the cost of the predicates on all attested records of a bundle, in the units of maxExpressionCost.
// Like maxSearchCost, it limits what a validator accepts, and not which decided citations are valid.
const maxRecordCost = 20_000_000

var errRecordCost = fmt.Errorf("the attested records exceed the total cost limit of %d, and %w", maxRecordCost, errSearchLimit)

// checkRecordCost precedes each evaluation of all records of an obligation, and requires c.mutex. Any record may be a denial,
// so a bundle beyond the limit supports no obligation with attestors.
func (c *Case) checkRecordCost() error {
	if c.IsDecided {
		return nil
	}
	if !c.hasRecordCost {
		c.hasRecordCost, c.exceedsRecordCost = true, c.computeRecordCostBound() > maxRecordCost &&
			c.measureRecordCost(false) > maxRecordCost && c.measureRecordCost(true) > maxRecordCost
	}
	if c.exceedsRecordCost {
		return errRecordCost
	}
	return nil
}

// computeRecordCostBound evaluates nothing, so that ordinary bundles keep the path that counts no cost.
func (c *Case) computeRecordCostBound() (totalCost uint64) {
	for _, value := range c.iterateAttestedValues() {
		cost := uint64(maxExpressionCost)
		if max(len(value.Raw), len(value.Str)) >= minLargeRecordBytes {
			cost = maxLargeRecordCost
		}
		if totalCost += cost; totalCost > maxRecordCost {
			break
		}
	}
	return totalCost
}

// measureRecordCost stops once it exceeds maxRecordCost. As classifyRecord does, it evaluates the subject of a record that fails.
// Unless isExact, it takes the upper bounds of the fast path, whose results the checks then reuse.
func (c *Case) measureRecordCost(isExact bool) (totalCost uint64) {
	c.recordIndex.lookupCount += minGroupedLookupCount
	for number, value := range c.iterateAttestedValues() {
		key := citationKey{isEndorsement: true, obligation: number}
		group := c.findGroup(key, value)
		for _, policy := range []*Policy{c.Policy, c.Policy.loadSubjectPolicy()} {
			result := c.evaluateRecord(policy, key, value, group, isExact)
			if !isExact && result.cost == 0 {
				result = c.evaluateRecord(policy, key, value, group, true)
			}
			if totalCost += result.cost; result.err == nil {
				break
			}
		}
		if totalCost > maxRecordCost {
			break
		}
	}
	return totalCost
}

// iterateAttestedValues yields, with the number of each obligation for which an item is attested, its records and the whole of an item that has several.
func (c *Case) iterateAttestedValues() iter.Seq2[uint32, gjson.Result] {
	return func(yield func(uint32, gjson.Result) bool) {
		for index, obligation := range c.Policy.Source.GetObligations() {
			for itemIndex, item := range c.Bundle.Manifest.GetItems() {
				if !isAttestedFor(obligation, item) {
					continue
				}
				isWhole := false
				for location, value := range c.iterateRecords(uint32(itemIndex + 1)) {
					if isWhole = location == ""; !yield(uint32(index+1), value) {
						return
					}
				}
				if isWhole {
					continue
				}
				whole := c.parseItemLocked(uint32(itemIndex + 1)).root
				if !whole.IsArray() {
					whole, _ = parseText(c.getContent(uint32(itemIndex+1)), MaxAttestedValueBytes) // No predicate is evaluated on a larger one.
				}
				if !yield(uint32(index+1), whole) {
					return
				}
			}
		}
	}
}

// lockAndCheckRecordCost is checkRecordCost for a caller that does not hold c.mutex.
func (c *Case) lockAndCheckRecordCost() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkRecordCost()
}
