package nodecmd

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

// describeDrift returns the evidence of drift in a domain, or "-" if it has no drift test.
func describeDrift(statuses []health.DriftStatus, domain string) string {
	index := slices.IndexFunc(statuses, func(status health.DriftStatus) bool { return status.Domain == domain })
	if index < 0 {
		return "-"
	}
	status := statuses[index]
	evidence := fmt.Sprintf("%d of %d bits in %d harmful cases", status.LevelBits, status.LimitBits, status.CaseCount)
	if status.LevelBits >= status.LimitBits/2 {
		evidence += ", mostly from " + cmp.Or(console.EscapeText(status.Lineage), "all lineages together")
	}
	if len(status.ExcludedValidators) > 0 {
		evidence += "; excludes " + console.EscapeText(strings.Join(status.ExcludedValidators, ", "))
	}
	return evidence
}
