package judgereport

import (
	"fmt"
	"strconv"
	"strings"
)

const maxPrice = 1e9

// Price is per million tokens, in any currency.
type Price struct{ Input, Output float64 }

// Prices is keyed by judge version or by lineage. It is a pflag.Value.
type Prices map[string]Price

// Set adds a price of the form NAME=INPUT,OUTPUT.
func (p Prices) Set(text string) error {
	separator := strings.LastIndex(text, "=")
	inputText, outputText, _ := strings.Cut(text[separator+1:], ",")
	input, inputErr := strconv.ParseFloat(strings.TrimSpace(inputText), 64)
	output, outputErr := strconv.ParseFloat(strings.TrimSpace(outputText), 64)
	if isInRange := min(input, output) >= 0 && max(input, output) <= maxPrice; separator < 1 || inputErr != nil || outputErr != nil || !isInRange {
		return fmt.Errorf("expected NAME=INPUT,OUTPUT with two prices from 0 to %g, such as model-a=0.5,2", maxPrice)
	}
	p[text[:separator]] = Price{input, output}
	return nil
}

func (p Prices) String() string { return strings.Join(listSortedKeys(p), " ") }

// Type implements pflag.Value.
func (Prices) Type() string { return "price" }

// findPrice returns the price of the first name that has one, or nil.
func (p Prices) findPrice(names ...string) *Price {
	for _, name := range names {
		if price, isFound := p[name]; isFound {
			return &price
		}
	}
	return nil
}
