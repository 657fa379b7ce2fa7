package readcmd

import (
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
)

func printExecution(app *console.Application, execution []audit.Summary) {
	switch {
	case execution == nil:
	case len(execution) == 0:
		app.PrintText("\nexecution: not claimed")
	default:
		app.PrintText("\nexecution:")
		for _, summary := range execution {
			app.PrintText("  %s  entry %d: %s", summary.Time, summary.Index, console.EscapeText(summary.Reason))
		}
	}
}
