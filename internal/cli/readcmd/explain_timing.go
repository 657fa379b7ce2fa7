package readcmd

import (
	"context"
	"fmt"
	"strings"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
)

func explainTiming(
	ctx context.Context, app *console.Application, cluster *client.Client, selector console.EntrySelector,
) error {
	decision, err := selector.FetchDecision(ctx, cluster, false)
	if err != nil {
		return err
	}
	timing, err := audit.FetchTiming(ctx, cluster, decision)
	if err != nil {
		return err
	}
	if app.JSONOutput {
		return app.PrintJSON(timing)
	}
	ingress := console.EscapeText(timing.Ingress)
	if timing.PhasesError != "" {
		app.PrintText("entry %d has the ingress %s, and its time is unknown: %s", timing.Index, ingress, timing.PhasesError)
	} else {
		app.PrintText("entry %d took %.1f ms at its ingress %s", timing.Index, timing.TotalMs, ingress)
	}
	for _, phase := range timing.Phases {
		app.PrintText("  %-11s %9.1f ms %3.0f%%  %s",
			phase.Name, phase.DurationMs, 100*phase.DurationMs/max(timing.TotalMs, 0.001), phase.Description)
	}
	var names []string
	for _, voter := range timing.LastVoters {
		names = append(names, console.EscapeText(fmt.Sprintf("%s (%s)", voter.Validator, voter.Lineage)))
	}
	switch {
	case len(names) == 0:
		app.PrintText("the decision counts no vote")
	case timing.EarlierVoteCount == 0:
		app.PrintText("last required voter: none, because all %d votes were in one block", len(names))
	default:
		app.PrintText("last required voter: %s, after %d earlier votes", strings.Join(names, ", "), timing.EarlierVoteCount)
	}
	return nil
}
