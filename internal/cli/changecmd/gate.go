package changecmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

// maxParallelCertificates bounds memory, because a full certificate can have many megabytes.
const maxParallelCertificates = 8

type gateCommand struct {
	*console.Application
	cluster                   console.ClusterFlags
	genesisPath, proposalPath string
	isOffline, isEmergency    bool
	plan                      planFlags
	options                   verify.GateOptions

	// workspace is nil without a plan.
	workspace *terraform.Workspace
	list      changeList
	// These have one element per change. A decision is nil if its certificate is invalid.
	decisions []*verify.Decision
	failures  []error
}

func NewGateCommand(app *console.Application) *cobra.Command {
	g := &gateCommand{Application: app}
	command := &cobra.Command{
		Use:   "gate (CERTIFICATE --proposal FILE | --terraform-plan FILE) (--config C [--claim-id ID] | --offline --genesis G)",
		Short: "Claim the authorization of a change or a whole plan, and exit 0 only for the first claimant",
		Long: `Run this immediately before applying. It needs a valid certificate of this log that commits exactly this change and
whose execute-by time has not passed; a plan needs one for each change that is not exempt. It then claims them all in the log, and passes only if
nobody else has, and no suspension, revocation or harmful label has withdrawn any. Without a quorum of validators it fails.

Exit codes: 0 passed, 3 refused, 4 escalated, 2 usage, 1 blocked for another reason; a resolution as for verify.`,
		Example: `  declog gate --terraform-plan tfplan --config client.toml --claim-id "$RUN_ID" && terraform apply tfplan`,
		RunE:    g.runGate,
	}
	g.plan.addFlags(command)
	g.plan.printMissingLinesOnFailure(app, command)
	flags := command.Flags()
	flags.StringVar(&g.cluster.ConfigPath, "config", "", "client configuration `FILE` of the proposer or of an executor")
	flags.DurationVar(&g.cluster.Timeout, "timeout", console.DefaultReadTimeout, "how long to retry and wait")
	flags.StringVar(&g.options.ClaimID, "claim-id", "", "`ID` of this pipeline run, with which its retry passes again (default: a random one)")
	flags.BoolVar(&g.isOffline, "offline", false, "contact no validator: a certificate then passes any number of times, also after its withdrawal")
	flags.StringVar(&g.genesisPath, "genesis", "", "genesis `FILE` of the log, for --offline")
	flags.StringVar(&g.proposalPath, "proposal", "", "proposal `FILE` with the change to be applied; its evidence is not read")
	flags.BoolVar(&g.options.AcceptResolution, "accept-resolution", false, "also pass an escalation that operators or reviewers approved")
	flags.BoolVar(&g.options.AllowSimulation, "allow-simulation", false, "accept a log with simulated judges, such as that of 'declog dev'")
	flags.BoolVar(&g.isEmergency, "emergency", false,
		"the argument is an emergency authorization, which needs emergency_directory in --config and no validator")
	for _, name := range []string{"offline", "terraform-plan", "claim-id", "genesis"} {
		command.MarkFlagsMutuallyExclusive("emergency", name)
	}
	command.MarkFlagsOneRequired("proposal", "terraform-plan")
	command.MarkFlagsMutuallyExclusive("proposal", "terraform-plan")
	command.MarkFlagsMutuallyExclusive("offline", "config")
	command.MarkFlagsMutuallyExclusive("offline", "claim-id")
	return command
}

func (g *gateCommand) runGate(command *cobra.Command, arguments []string) error {
	switch {
	case command.Flags().Changed("claim-id") && g.options.ClaimID == "":
		return console.NewUsageError("--claim-id is empty")
	case g.cluster.ConfigPath == "" && (!g.isOffline || g.genesisPath == ""):
		return console.NewUsageError("expected --config, which claims the authorization once, or --offline with --genesis, which sees no claim or withdrawal")
	case g.isEmergency:
		return g.passEmergency(command, arguments[0])
	}
	err := g.plan.loadPlan(command.Context())
	switch {
	case err != nil:
	case g.isOffline:
		err = g.RunWithVerifier(g.genesisPath, func(verifier *verify.Verifier) error {
			if err := g.checkCertificates(verifier, arguments); err != nil || len(g.list.Exempt) == 0 {
				return err
			}
			return g.explainExemptionFailure(pipeline.CheckExemptionsOffline(verifier, g.workspace, g.options))
		})
	default:
		err = g.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
			return g.claimChanges(ctx, cluster, arguments)
		})
	}
	if err != nil {
		return err
	}
	return finishReport(g.Application, g.list, g.failures, "passed")
}

// claimChanges claims nothing unless every certificate passes the offline checks.
func (g *gateCommand) claimChanges(ctx context.Context, cluster *client.Client, arguments []string) error {
	if g.genesisPath != "" {
		pinned, _, err := genesis.ReadLatestEpoch(g.genesisPath)
		if err != nil {
			return err
		}
		if pinned.ID != cluster.GetLog().ID {
			return fmt.Errorf("--config is for log %s, but --genesis is that of log %s", cluster.GetLog().ID, pinned.ID)
		}
	}
	if err := g.checkCertificates(cluster.GetVerifier(), arguments); err != nil || errors.Join(g.failures...) != nil {
		return err
	}
	g.appendEarlierEmergencies(ctx, cluster)
	precondition := &client.Precondition{Check: func(ctx context.Context) error { return g.checkWorkspace(ctx, cluster) }}
	if err := precondition.Confirm(ctx); err != nil || len(g.decisions) == 0 {
		return err
	}
	granted, err := cluster.ClaimChangesIf(ctx, g.options, precondition, g.decisions...)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no quorum of validators answered within %s: %w", g.cluster.Timeout, err)
	}
	for index := range g.list.Changes {
		report := &g.list.Changes[index]
		if g.failures[index] = err; err != nil {
			report.Status, report.Reason, report.ExecuteBy = "blocked", err.Error(), ""
		} else {
			report.ClaimID, report.ClaimIndex = granted.GetClaim().GetClaimId(), &granted.Index
		}
	}
	return nil
}

// checkWorkspace claims the plan's exemptions, and checks its restrictions.
func (g *gateCommand) checkWorkspace(ctx context.Context, cluster *client.Client) error {
	if len(g.list.Exempt) > 0 {
		if err := pipeline.ClaimExemptions(ctx, cluster, g.workspace, g.options); err != nil {
			return g.explainExemptionFailure(err)
		}
	}
	if g.workspace != nil {
		if err := pipeline.CheckRestrictions(ctx, cluster, g.workspace); err != nil {
			return fmt.Errorf("blocked: %w", err)
		}
	}
	return nil
}

func (g *gateCommand) explainExemptionFailure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("blocked: %d resources, such as %s, have neither a decision nor a proven exemption: %w", len(g.list.Exempt), g.list.Exempt[0].Address, err)
}

func (g *gateCommand) checkCertificates(verifier *verify.Verifier, arguments []string) error {
	if g.plan.path == "" {
		change, err := client.ReadProposalChange(g.proposalPath)
		if err != nil {
			return err
		}
		g.list.Changes = []changeReport{{Action: change.GetAction(), Resource: change.GetResource(), Content: json.RawMessage(change.GetContent())}}
		g.decisions = make([]*verify.Decision, 1)
		g.failures = []error{g.checkChange(verifier, arguments[0], change, 0)}
		return nil
	}
	workspace, err := g.plan.loadWorkspace(pipeline.OpenSubmitted)
	if err != nil {
		return err
	}
	g.workspace, g.list, g.options.PlanChanges = workspace, newChangeList(workspace), workspace.ListPlanChanges()
	g.decisions, g.failures = make([]*verify.Decision, len(workspace.Changes)), make([]error, len(workspace.Changes))
	var group errgroup.Group
	group.SetLimit(maxParallelCertificates)
	for index, change := range workspace.Changes {
		group.Go(func() error {
			g.failures[index] = g.checkChange(verifier, workspace.GetCertificatePath(change), change.Change, index)
			return nil
		})
	}
	return group.Wait()
}

// checkChange sets the report and the decision at index, and returns nil if the certificate at path authorizes change.
func (g *gateCommand) checkChange(verifier *verify.Verifier, path string, change *pb.Change, index int) error {
	report := &g.list.Changes[index]
	var decision *verify.Decision
	certificate, err := verify.ReadCertificateFile(path)
	if err == nil {
		decision, err = verifier.AuthorizeChange(certificate, change, g.options, time.Now())
	}
	if errors.Is(err, verify.ErrRetiredEpoch) && !g.isOffline { // ClaimChanges fetches the certificate again.
		err = decision.CheckExecutable(g.options, time.Now())
	}
	if err == nil && g.workspace == nil {
		err = verify.CheckWholePlan(nil, decision)
	}
	if g.decisions[index] = decision; decision != nil {
		report.Index = &decision.Index
	}
	if err == nil {
		report.Status, report.Reason, report.ExecuteBy = "passed", decision.Describe(), decision.GetExecuteBy().Format(time.RFC3339)
		return nil
	}
	report.Status, report.Reason = "blocked", err.Error()
	switch {
	case errors.Is(err, verify.ErrSimulation):
		report.Reason += "; --allow-simulation accepts it"
	case errors.Is(err, verify.ErrResolution):
		report.Reason += "; --accept-resolution accepts that"
		fallthrough
	case errors.Is(err, verify.ErrNotCommitted):
		return console.ConvertOutcome(decision.Outcome)
	}
	return err
}
