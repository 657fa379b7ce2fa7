package changecmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

func (s *submitCommand) runPlan(ctx context.Context, app *console.Application, cluster *client.Client) error {
	workspace, err := s.plan.loadWorkspace(func(directory string, plan *terraform.Plan) (*terraform.Workspace, error) {
		return pipeline.CreateWorkspace(ctx, cluster, directory, plan)
	})
	if err != nil {
		return explainPlanFailure(err, s.cluster.Timeout)
	}
	if s.collects {
		if err := pipeline.CollectEvidence(ctx, cluster, workspace); err != nil {
			return fmt.Errorf("collect evidence: %w", err)
		}
	}
	results, err := pipeline.SubmitPlan(ctx, cluster, workspace, s.certificate.Full)
	if err != nil {
		return explainPlanFailure(err, s.cluster.Timeout)
	}
	list, failures := describeResults(workspace, results, s.cluster.Timeout)
	return finishReport(app, list, failures, "committed")
}

// describeResults returns the arguments of finishReport.
func describeResults(workspace *terraform.Workspace, results []pipeline.Result, timeout time.Duration) (changeList, []error) {
	list, failures := newChangeList(workspace), make([]error, len(results))
	var escalatedIndexes []string
	for index, result := range results {
		report, decision := &list.Changes[index], result.Decision
		if failures[index] = explainPlanFailure(result.Err, timeout); result.Err != nil {
			report.Status, report.Reason = "undecided", failures[index].Error()
			continue
		}
		report.Status, report.Index, report.ProposalID = audit.FormatEnum(decision.Outcome), &decision.Index, decision.ProposalID.String()
		report.Reason, failures[index] = strings.Join(slices.Concat(result.Reasons, workspace.Changes[index].Gaps), "; "), console.ConvertOutcome(decision.Outcome)
		if decision.Outcome == pb.Outcome_OUTCOME_ESCALATED {
			escalatedIndexes = append(escalatedIndexes, fmt.Sprint(decision.Index))
		}
	}
	if len(escalatedIndexes) > 0 {
		list.ResolveCommand = "declog escalations resolve " + strings.Join(escalatedIndexes, " ") + " --approve --config C --output draft.json"
	}
	return list, failures
}

func explainPlanFailure(err error, timeout time.Duration) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return &console.ExitError{Code: console.ExitNoDecision, Err: fmt.Errorf("no decision within %s; submit the plan again: %w", timeout, err)}
	}
	return err
}
