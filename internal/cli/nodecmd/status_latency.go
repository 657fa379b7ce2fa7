package nodecmd

import (
	"fmt"
	"io"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

// writeSlowValidators writes the latency of the decisions, and one line for each finding.
func writeSlowValidators(output io.Writer, r health.Summary) {
	if r.Decisions.Count > 0 {
		fmt.Fprintf(output, "The last %d decisions took %s at the median, and %s at the 99th percentile\n",
			r.Decisions.Count, formatLatency(r.Decisions.MedianMs), formatLatency(r.Decisions.P99Ms))
	}
	for _, slow := range r.Slow {
		fmt.Fprintln(output, "Slow:", console.EscapeText(slow.Description))
	}
}

// writeLatencies writes each validator's own account.
func writeLatencies(table io.Writer, r health.Summary) {
	fmt.Fprintln(table, "\nVALIDATOR\tLINEAGE\tJUDGE\tDISK\tLINK\tHOST\tDECISION P50\tP99")
	for _, validator := range r.Validators {
		if own := validator.Latency; validator.Error == "" {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
				console.EscapeText(validator.Name), console.EscapeText(validator.Lineage),
				formatLatency(own.JudgeMs), formatLatency(own.DiskMs), formatLatency(own.RoundTripMs),
				formatLatency(own.HostDelayMs), formatLatency(own.Decisions.MedianMs), formatLatency(own.Decisions.P99Ms))
		}
	}
}

func formatLatency(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return health.FormatMilliseconds(milliseconds)
}
