package nodecmd

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

func writeSummary(output io.Writer, r health.Summary) {
	if r.Report != nil && r.ReadyCount > 0 {
		fmt.Fprintf(output, "Leader %s in term %d; ordering tolerates %d more unresponsive validators\n", console.EscapeText(r.Leader), r.Term, r.QuorumMargin)
	}
	if r.OpenEscalations > 0 {
		fmt.Fprintf(output, "Open escalations: %d\n", r.OpenEscalations)
	}
	if r.LeastRedundancy != nil {
		fmt.Fprintf(output, "The least redundant data tolerates %d more lost shards\n", *r.LeastRedundancy)
	}
}

func writeHealth(table io.Writer, r health.Summary) {
	if r.Report == nil || r.ReadyCount == 0 { // The margins of a validator that is not ready are stale.
		return
	}
	fmt.Fprintln(table, "\nLINEAGE\tSTATE\tRESPONSIVE\tUSABLE\tQUARANTINED")
	for _, lineage := range r.Lineages {
		fmt.Fprintf(table, "%s\t%s\t%d of %d\t%d\t%d\n", console.EscapeText(lineage.Name), lineage.State, lineage.ResponsiveCount, lineage.ValidatorCount, lineage.UsableCount, lineage.QuarantinedCount)
	}
	fmt.Fprintln(table, "\nDOMAIN\tSTATE\tTHRESHOLD\tMARGIN\tPROFILE EXPIRES\tEVIDENCE OF DRIFT")
	for _, domain := range r.Domains {
		state, profile := domain.State, "-\t-\t-"
		if state == health.DomainBlocked && len(domain.BlockingLineages) > 0 {
			state += " by " + console.EscapeText(strings.Join(domain.BlockingLineages, ", "))
		}
		if domain.TotalWeight > 0 {
			expiry := time.UnixMilli(domain.ProfileExpiresAtMs).UTC().Format(time.RFC3339)
			profile = fmt.Sprintf("%d of %d\t%+d\t%s", domain.Threshold, domain.TotalWeight, domain.Margin, expiry)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", console.EscapeText(domain.Name), state, profile, describeDrift(r.Drift, domain.Name))
	}
	writeClientGroups(table, r.ClientGroups)
	if len(r.Warnings) > 0 {
		fmt.Fprintln(table)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(table, "Warning:", console.EscapeText(warning))
	}
}

func writeClientGroups(table io.Writer, groups []health.ClientGroupStatus) {
	if len(groups) > 0 {
		fmt.Fprintln(table, "\nCLIENT GROUP\tCLIENTS\tPRIORITY\tWEIGHT\tMAX RATE\tPROPOSALS/S\tPENDING\tREFUSED/S")
	}
	for _, group := range groups {
		maxRate := "-"
		if group.MaxRate > 0 {
			maxRate = fmt.Sprint(group.MaxRate)
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%.1f\t%d\t%.1f\n", console.EscapeText(group.Name), group.ClientCount,
			group.Priority, group.Weight, maxRate, group.Rate, group.PendingProposals, group.RefusalRate)
	}
}
