package changecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

// planConcurrency is the number of a plan's proposals that are pending at once.
const planConcurrency = 16

// runPlan submits every change of the plan, also after a refusal, so that one run shows all that blocks it.
func (s *submitCommand) runPlan(ctx context.Context, app *console.Application, cluster *client.Client) error {
	workspace, err := s.plan.loadWorkspace(terraform.CreateWorkspace)
	if err != nil {
		return err
	}
	// Nothing is submitted unless all evidence is readable and free of secrets. The bundles are read again later, which bounds memory.
	for _, change := range workspace.Changes {
		if _, err := readPlanRequest(cluster, workspace, change); err != nil {
			return fmt.Errorf("resource %s: %w", change.Address, err)
		}
	}
	reports, failures := listChangeReports(workspace), make([]error, len(workspace.Changes))
	var group errgroup.Group
	group.SetLimit(planConcurrency)
	for index, change := range workspace.Changes {
		group.Go(func() error {
			report := &reports[index]
			decision, err := s.submitPlanChange(ctx, cluster, workspace, change)
			if err != nil {
				report.Status, report.Reason, failures[index] = "undecided", err.Error(), err
				return nil
			}
			report.Status, report.Index, report.ProposalID = audit.FormatEnum(decision.Outcome), &decision.Index, decision.ProposalID.String()
			report.Reason, failures[index] = strings.Join(append(describePlanDecision(cluster, workspace, change, decision), change.Gaps...), "; "), console.ConvertOutcome(decision.Outcome)
			return nil
		})
	}
	_ = group.Wait() // Each result is in reports and failures.
	return finishReport(app, reports, failures, "committed")
}

func readPlanRequest(cluster *client.Client, workspace *terraform.Workspace, change terraform.Change) (client.Request, error) {
	evidence, err := client.ReadEvidenceDirectories(cluster.GetLatestEpoch().Parameters.GetMaxBundleBytes(),
		workspace.GetEvidenceDirectory(change), workspace.GetSharedEvidenceDirectory())
	if err != nil {
		return client.Request{}, err
	}
	// A refusal for lack of evidence would use up one of the change's few attempts.
	if len(evidence.Contents) == 0 && change.GetAction() != terraform.ActionUnmapped {
		return client.Request{}, fmt.Errorf("%s holds no evidence; see 'declog plan --help'", workspace.GetEvidenceDirectory(change))
	}
	request := client.Request{Change: change.Change, Bundle: evidence, CreatedAt: change.CreatedAt}
	return request, request.CheckSecrets()
}

func (s *submitCommand) submitPlanChange(ctx context.Context, cluster *client.Client, workspace *terraform.Workspace, change terraform.Change) (*verify.Decision, error) {
	// The certificate of an earlier submission must not pass the gate if this one stays undecided.
	path := workspace.GetCertificatePath(change)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	request, err := readPlanRequest(cluster, workspace, change)
	if err != nil {
		return nil, err
	}
	decision, err := cluster.Submit(ctx, request)
	if err == nil {
		decision, err = cluster.FollowEscalation(ctx, decision)
	}
	if err == nil && s.certificate.Full {
		decision, err = cluster.GetFullCertificate(ctx, decision)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, &console.ExitError{Code: console.ExitNoDecision, Err: fmt.Errorf("no decision within %s; submit the plan again: %w", s.cluster.Timeout, err)}
	}
	if err != nil {
		return nil, err
	}
	return decision, verify.WriteCertificateFile(path, decision.Certificate)
}

// describePlanDecision returns the reason for the outcome and, unless it is a commit, the cause of the main objection.
func describePlanDecision(cluster *client.Client, workspace *terraform.Workspace, change terraform.Change, decision *verify.Decision) []string {
	reasons := []string{decision.Describe()}
	if decision.RejectingWeight == 0 || console.ConvertOutcome(decision.Outcome) == nil {
		return reasons
	}
	request, _ := readPlanRequest(cluster, workspace, change) // Without the evidence, the cause names no item.
	if objections := audit.ListObjections(decision, request.Bundle); len(objections) > 0 {
		reasons = append(reasons, objections[0].Cause)
	}
	return reasons
}
