package changecmd

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	"github.com/pilgrim-cloud/declog/signing"
)

type submitCommand struct {
	cluster        console.ClusterFlags
	certificate    console.CertificateFlags
	plan           planFlags
	idempotencyKey string
	detach         bool
	printRequest   bool
	collects       bool
}

func NewSubmitCommand(app *console.Application) *cobra.Command {
	var submit submitCommand
	command := &cobra.Command{
		Use:   "submit (FILE | --terraform-plan FILE) --config C",
		Short: "Submit a proposal and wait for its verified decision",
		Long: `Submit the change and the evidence that a proposal file names, wait for the decision and verify its certificate.
Repeating the command is safe: it returns the first decision.
With --collect, add evidence from the attestors that the policy names. Each run is then a new proposal.
With --terraform-plan, submit each change of the plan with the evidence in its workspace, and store the certificates
there. The exit code is 0 only if all changes commit.

Exit codes: 0 committed, 3 refused, 4 escalated, 5 no decision in time, 10 observed, 1 error, 2 usage.`,
		Example: "  declog submit D/examples/commit.json --config D/client.toml --certificate receipt.json",
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("idempotency-key") && submit.idempotencyKey == "" {
				return console.NewUsageError("--idempotency-key is empty")
			}
			if err := submit.plan.loadPlan(command.Context()); err != nil {
				return err
			}
			return submit.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				if submit.plan.path != "" {
					return submit.runPlan(ctx, app, cluster)
				}
				return submit.run(ctx, app, cluster, arguments[0])
			})
		},
	}
	submit.cluster.AddFlags(command, console.DefaultDecisionTimeout)
	submit.certificate.AddFlags(command)
	submit.plan.addFlags(command)
	submit.plan.printMissingLinesOnFailure(app, command)
	command.Flags().StringVar(&submit.idempotencyKey, "idempotency-key", "", "use `KEY` instead of the file's key or the digest of the proposal")
	command.Flags().BoolVar(&submit.detach, "detach", false, "print the proposal ID once a quorum has stored the evidence; exit 0 then does not mean committed")
	command.Flags().BoolVar(&submit.printRequest, "print-request", false, "print the signed JSON body of a Submit call instead of sending it")
	command.Flags().BoolVar(&submit.collects, "collect", false, "request evidence from the attestors under [attestors] in the client configuration")
	for _, certificateFlag := range []string{"certificate", "full"} {
		command.MarkFlagsMutuallyExclusive("detach", certificateFlag)
		command.MarkFlagsMutuallyExclusive("print-request", certificateFlag)
	}
	for _, proposalFlag := range []string{"certificate", "detach", "idempotency-key", "print-request"} {
		command.MarkFlagsMutuallyExclusive("terraform-plan", proposalFlag)
	}
	return command
}

func (s *submitCommand) run(ctx context.Context, app *console.Application, cluster *client.Client, path string) error {
	if err := s.certificate.CheckOutputPath(); err != nil {
		return err
	}
	request, err := cluster.ReadProposalFile(ctx, path)
	if err != nil {
		return err
	}
	if s.idempotencyKey != "" {
		request.IdempotencyKey = s.idempotencyKey
	}
	if s.collects {
		if err := pipeline.WaitForConfiguration(ctx, cluster); err != nil {
			return fmt.Errorf("collect evidence: %w", err)
		}
		if request.Bundle, err = cluster.CollectEvidence(ctx, request.Change, request.Caller, request.Bundle.ListItems()...); err != nil {
			return fmt.Errorf("collect evidence: %w", err)
		}
	}
	// After a timeout, Submit repeats the scan and reports that.
	if err := cluster.CheckSecrets(ctx, request); errors.Is(err, client.ErrSecret) || err != nil && s.printRequest {
		return fmt.Errorf("%s: %w", path, err)
	}
	message, err := cluster.SignRequest(request, s.detach)
	if err != nil {
		return err
	}
	proposalID := signing.HashProposal(message.GetSignedProposal().GetProposal())
	if s.printRequest {
		return app.PrintJSON(message)
	}
	if s.detach {
		if _, err := cluster.SubmitDetached(ctx, request); err != nil {
			return s.explainFailure(proposalID, err)
		}
		if app.JSONOutput {
			return app.PrintJSON(map[string]string{"proposal_id": proposalID.String()})
		}
		_, err := fmt.Fprintln(app.Stdout, proposalID)
		return err
	}
	decision, err := cluster.Submit(ctx, request)
	if err != nil {
		return s.explainFailure(proposalID, err)
	}
	s.certificate.Evidence = request.Bundle
	if err := s.certificate.DeliverDecision(ctx, app, cluster, decision); err != nil {
		return err
	}
	return console.ConvertOutcome(decision.Outcome)
}

func (s *submitCommand) explainFailure(proposalID signing.Digest, err error) error {
	advice := "proposal %s may still be decided: submit it again to get its decision"
	if s.collects {
		advice = "the proposal may still be decided: run declog get %s --wait"
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return &console.ExitError{Code: console.ExitNoDecision, Err: fmt.Errorf("no decision within %s: %w\n"+advice, s.cluster.Timeout, err, proposalID)}
	case errors.Is(err, context.Canceled):
		return fmt.Errorf("interrupted; "+advice, proposalID)
	default:
		return err
	}
}
