package changecmd

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
)

type applyCommand struct {
	*console.Application
	cluster                       console.ClusterFlags
	plan                          planFlags
	applier                       pipeline.Applier
	evidenceCommand, devDirectory string
	fabricateEvidence             EvidenceFabricator
}

func NewApplyCommand(app *console.Application, fabricateEvidence EvidenceFabricator) *cobra.Command {
	a := &applyCommand{Application: app, fabricateEvidence: fabricateEvidence}
	command := &cobra.Command{
		Use:   "apply FILE --config C",
		Short: "Apply a saved Terraform or OpenTofu plan, and decide its unknown values once they are final",
		Long: `Submit and claim the changes that the saved plan shows, and apply it through a proxy of its providers.
A resource with unknown values is submitted and claimed when Terraform writes it. No write reaches a provider without a claim,
and each result is recorded. A write that is blocked leaves the earlier ones applied.

Exit codes: 0 applied, 3 refused, 4 escalated, 5 no decision in time, 1 error, 2 usage; a resolution as for verify.`,
		Example: `  declog apply tfplan --config client.toml --claim-id "$RUN_ID" --evidence-command ./collect-evidence`,
		Args:    cobra.ExactArgs(1),
		RunE:    a.runApply,
	}
	a.cluster.AddFlags(command, console.DefaultDecisionTimeout)
	a.plan.addWorkspaceFlags(command)
	a.plan.printMissingLinesOnFailure(app, command)
	flags := command.Flags()
	flags.StringVar(&a.evidenceCommand, "evidence-command", "", "`COMMAND` that gets the directories of changes as arguments, and fills evidence/ in each")
	flags.StringVar(&a.devDirectory, "simulate-evidence", "", "fabricate favorable evidence and attest it with the keys in the `DIRECTORY` of 'declog dev'")
	flags.StringVar(&a.applier.Options.ClaimID, "claim-id", "", "`ID` of this pipeline run, with which its retry passes again (default: a random one)")
	flags.BoolVar(&a.applier.Options.AcceptResolution, "accept-resolution", false, "also apply an escalation that operators or reviewers approved")
	flags.BoolVar(&a.applier.Options.AllowSimulation, "allow-simulation", false, "accept a log with simulated judges, such as that of 'declog dev'")
	flags.DurationVar(&a.applier.ResolutionTimeout, "resolution-timeout", 0, "how long a write whose final values escalate waits for operators, while Terraform holds the state lock")
	flags.StringArrayVar(&a.plan.savedPlan.TrustedProviders, "trust-provider", nil, "also run the provider with this `ADDRESS`, such as hashicorp/google; repeatable")
	command.MarkFlagsMutuallyExclusive("evidence-command", "simulate-evidence")
	return command
}

func (a *applyCommand) runApply(command *cobra.Command, arguments []string) error {
	ctx, applier := command.Context(), &a.applier
	switch {
	case command.Flags().Changed("claim-id") && applier.Options.ClaimID == "":
		return console.NewUsageError("--claim-id is empty")
	case applier.ResolutionTimeout < 0 || applier.ResolutionTimeout > 0 && !applier.Options.AcceptResolution:
		return console.NewUsageError("--resolution-timeout %s must be positive, and requires --accept-resolution", applier.ResolutionTimeout)
	case arguments[0] == "":
		return console.NewUsageError("the name of the saved plan is empty")
	}
	a.plan.path, a.plan.savedPlan.VerifiesProviders = arguments[0], true
	cluster, err := a.cluster.OpenClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	applier.Cluster, applier.Timeout, applier.Options.ClaimID = cluster, a.cluster.Timeout, cmp.Or(applier.Options.ClaimID, rand.Text())
	if err := applier.RecordOpenClaims(ctx, a.plan.getDirectory()); err != nil {
		return err
	}
	if err := a.plan.loadPlan(ctx); err != nil {
		return err
	}
	log, err := a.cluster.FetchConfiguration(ctx, cluster)
	if err != nil {
		return fmt.Errorf("fetch the exemptions: %w", err)
	}
	a.plan.parsed.Exemptions = log.Configuration.GetExemptions()
	application, err := terraform.CreateApplication(a.plan.getDirectory(), a.plan.parsed)
	if err != nil {
		return err
	}
	applier.CollectEvidence, applier.ReportResults = a.collectEvidence, a.reportResults
	if applier.Stdout, applier.Stderr = a.Stdout, a.Stderr; a.JSONOutput {
		applier.Stdout = a.Stderr
	}
	for _, address := range application.DeferredAddresses {
		fmt.Fprintln(applier.Stdout, console.EscapeText("deferred until its values are final: "+address))
	}
	if err = applier.ApplyPlan(ctx, a.plan.parsed, application); err != nil {
		return &console.ExitError{Code: selectExitCode(err), Err: err}
	}
	return nil
}

func (a *applyCommand) collectEvidence(ctx context.Context, workspace *terraform.Workspace) error {
	arguments := strings.Fields(a.evidenceCommand)
	if a.devDirectory != "" {
		return a.fabricateEvidence(workspace, a.devDirectory)
	} else if len(arguments) == 0 {
		return nil
	}
	for _, change := range workspace.Changes {
		arguments = append(arguments, workspace.GetChangeDirectory(change))
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = a.Stderr, a.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("--evidence-command %s: %w", arguments[0], err)
	}
	return nil
}

func (a *applyCommand) reportResults(workspace *terraform.Workspace, results []pipeline.Result) error {
	list, failures := describeResults(workspace, results, a.cluster.Timeout)
	var cause error
	for index, result := range results {
		if result.Err == nil && result.Decision.Outcome == pb.Outcome_OUTCOME_RESOLVED_APPROVED && a.applier.Options.AcceptResolution {
			failures[index] = nil
		}
		if report := list.Changes[index]; failures[index] != nil && cause == nil {
			cause = fmt.Errorf("change %s of %s is %s: %s", report.Action, report.Address, report.Status, report.Reason)
		}
	}
	err := finishReport(a.Application, list, failures, "authorized")
	if exit, hasCode := errors.AsType[*console.ExitError](err); hasCode {
		exit.Err = cause
	}
	return err
}

// selectExitCode does not depend on the order in which concurrent writes failed. It ignores the failures without a code, such as Terraform's own.
func selectExitCode(err error) int {
	failures, codes := []error{err}, []int(nil)
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		failures = joined.Unwrap()
	}
	for _, failure := range failures {
		if exit, hasCode := errors.AsType[*console.ExitError](failure); hasCode {
			codes = append(codes, exit.Code)
		}
	}
	if len(codes) == 0 {
		return console.ExitFailure
	}
	return combineExitCodes(codes)
}
