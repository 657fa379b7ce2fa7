package justification

import (
	"errors"
	"fmt"

	"github.com/tidwall/gjson"
)

// These constants limit what a validator finds, and not which citations are valid.
const (
	// maxSearchCost bounds the search for one obligation without attestors, in the units of maxExpressionCost.
	maxSearchCost = 5_000_000
	// CEL charges neither for the conversion of a value nor for the scan of one that exceeds MaxValueBytes.
	convertedBytesPerCostUnit, scannedBytesPerCostUnit = 4, 64
)

var (
	errSearchLimit      = errors.New("a validator searches no further; submit only the relevant part")
	errTooManyLocations = fmt.Errorf("no whole item and none of the first %d JSON values and lines satisfies the predicate, and %w", MaxRecords, errSearchLimit)
	errSearchCost       = fmt.Errorf("the values that fail the predicate exceed the total cost limit of %d, and %w", maxSearchCost, errSearchLimit)
)

// evaluateWithCost is evaluatePredicate for an unattested value, and adds its cost to totalCost.
// It uses no memoized result, so the cost does not depend on earlier checks of c.
func (c *Case) evaluateWithCost(key citationKey, value gjson.Result, totalCost *uint64) error {
	if size := uint64(max(len(value.Raw), len(value.Str))); size > MaxValueBytes {
		*totalCost += size / scannedBytesPerCostUnit
	} else {
		*totalCost += size / convertedBytesPerCostUnit
	}
	result := c.evaluatePredicate(c.Policy, key, value, true)
	*totalCost += result.cost
	return result.err
}
