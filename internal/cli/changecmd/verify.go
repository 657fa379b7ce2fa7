package changecmd

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/verify"
)

func NewVerifyCommand(app *console.Application) *cobra.Command {
	var genesisPath, proposalPath string
	var acceptsUnprovenWaiver bool
	command := &cobra.Command{
		Use:   "verify CERTIFICATE --genesis G",
		Short: "Verify a certificate offline",
		Long: `Verify a receipt or a full certificate against genesis, without contacting any validator.
Without --proposal, the certificate of any committed change exits 0. Before applying a change, use 'declog gate'.

Exit codes: 0 committed, 3 refused, 4 escalated, 1 invalid or error, 2 usage.
For entries that operators signed: 6 escalation approved, 7 escalation denied, 8 other governance action.
11: a commit names a waived lineage without the operators' signatures, as before release 0.5.`,
		Example: "  declog verify receipt.json --genesis D/genesis.json --proposal D/examples/commit.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			// An unset shell variable must not silently skip the comparison.
			if command.Flags().Changed("proposal") && proposalPath == "" {
				return console.NewUsageError("--proposal is empty")
			}
			console.ReduceGarbageCollection()
			return app.RunWithVerifier(genesisPath, func(verifier *verify.Verifier) error {
				return verifyCertificateFile(app, verifier, arguments[0], proposalPath, acceptsUnprovenWaiver)
			})
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "genesis `FILE` of the log")
	command.Flags().StringVar(&proposalPath, "proposal", "", "require that the certificate is for the change and evidence of this proposal `FILE`")
	command.Flags().BoolVar(&acceptsUnprovenWaiver, "accept-unproven-waiver", false,
		"exit with 0 instead of 11, although an ordering quorum could have forged the waiver")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
	return command
}

func verifyCertificateFile(
	app *console.Application, verifier *verify.Verifier, certificatePath, proposalPath string, acceptsUnprovenWaiver bool,
) error {
	certificate, err := verify.ReadCertificateFile(certificatePath)
	if err != nil {
		return err
	}
	decision, err := verifier.VerifyCertificate(certificate)
	if err != nil {
		return fmt.Errorf("certificate %s is invalid: %w", certificatePath, err)
	}
	if proposalPath != "" {
		if err := checkProposalFile(decision, proposalPath); err != nil {
			return err
		}
	}
	if err := verifier.CheckCommittee(certificate); err != nil {
		fmt.Fprintln(app.Stderr, "declog: warning:", err)
	}
	if err := app.PrintDecision(decision); err != nil {
		return err
	}
	if acceptsUnprovenWaiver {
		return console.ConvertOutcome(decision.Outcome)
	}
	return console.ConvertDecision(decision)
}

// checkProposalFile takes the client and the caller from the certificate, and the idempotency key, the
// execution ID and the time unless the file has them.
func checkProposalFile(decision *verify.Decision, path string) error {
	request, err := client.ReadProposalFileWithLimit(path, decision.Configuration.Parameters.GetMaxBundleBytes())
	if err != nil {
		return err
	}
	certified := decision.GetProposal()
	if certified == nil {
		return fmt.Errorf("certificate does not match %s: entry %d is a governance action that concerns no change", path, decision.Index)
	}
	request.IdempotencyKey = cmp.Or(request.IdempotencyKey, certified.GetIdempotencyKey())
	request.Caller, request.ExecutionID = certified.GetCaller(), cmp.Or(request.ExecutionID, certified.GetExecutionId())
	if request.ProposedAt.IsZero() {
		request.ProposedAt = time.UnixMilli(certified.GetProposedAtMs())
	}
	proposal, err := request.BuildProposal(certified.GetClient())
	if err != nil {
		return err
	}
	if err := decision.CheckProposal(proposal); err != nil {
		return fmt.Errorf("certificate does not match %s: %w", path, err)
	}
	return nil
}
