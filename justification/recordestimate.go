package justification

import "github.com/pilgrim-cloud/declog/bundle"

// EstimateRecordCount returns an upper bound of the attested records on which a validator evaluates an obligation.
// It parses no item.
func (p *Policy) EstimateRecordCount(b *bundle.Bundle) (count int) {
	for _, obligation := range p.Source.GetObligations() {
		count += sumRecordCounts(b, obligation, computeRecordCountBound)
	}
	return count
}
