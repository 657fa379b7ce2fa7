package readcmd

import (
	"context"
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// fetchExecution returns the claim and the results of a decision or of its approval, or nil if neither authorizes a change.
func fetchExecution(ctx context.Context, cluster *client.Client, decision *verify.Decision) ([]audit.Summary, error) {
	decision, err := cluster.FollowEscalation(ctx, decision)
	if err != nil || decision.Outcome != pb.Outcome_OUTCOME_COMMITTED && decision.Outcome != pb.Outcome_OUTCOME_RESOLVED_APPROVED {
		return nil, err
	}
	entries, err := cluster.ListExecution(ctx, decision)
	if err != nil {
		return nil, fmt.Errorf("search for the claim of entry %d: %w", decision.Index, err)
	}
	summaries := []audit.Summary{}
	for _, entry := range entries {
		summaries = append(summaries, audit.SummarizeDecision(entry))
	}
	return summaries, nil
}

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
