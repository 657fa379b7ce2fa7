package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/verify"
)

func newVerifyCommand(app *application) *cobra.Command {
	var genesisPath, proposalPath string
	command := &cobra.Command{
		Use:   "verify CERTIFICATE --genesis G",
		Short: "Verify a certificate offline",
		Long: `Verify a receipt or a full certificate against genesis, without contacting any validator.
Pass --proposal before acting on a change: without it, the certificate of any committed change exits 0.

Exit codes: 0 committed, 3 refused, 4 escalated, 1 invalid or error, 2 usage.
For entries that operators signed: 6 escalation approved, 7 escalation denied, 8 other governance action.`,
		Example: "  declog verify receipt.json --genesis D/genesis.json --proposal D/examples/commit.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			// An unset shell variable must not silently skip the comparison.
			if command.Flags().Changed("proposal") && proposalPath == "" {
				return newUsageError("--proposal is empty")
			}
			reduceGarbageCollection()
			log, err := genesis.ReadFile(genesisPath)
			if err != nil {
				return err
			}
			certificate, err := verify.ReadCertificateFile(arguments[0])
			if err != nil {
				return err
			}
			decision, err := verify.New(log).VerifyCertificate(certificate)
			if err != nil {
				return fmt.Errorf("certificate %s is invalid: %w", arguments[0], err)
			}
			if proposalPath != "" {
				if err := checkProposalFile(log, decision, proposalPath); err != nil {
					return err
				}
			}
			if err := app.printDecision(decision); err != nil {
				return err
			}
			return convertOutcome(decision.Outcome)
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "genesis `FILE` of the log")
	command.Flags().StringVar(&proposalPath, "proposal", "", "require that the certificate is for the change and evidence of this proposal `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
	return command
}

// checkProposalFile takes the client's name from the certificate, and the idempotency key unless the file has one.
func checkProposalFile(log *genesis.Log, decision *verify.Decision, path string) error {
	request, err := client.ReadProposalFileWithLimit(path, log.Parameters.GetMaxBundleBytes())
	if err != nil {
		return err
	}
	certified := decision.GetProposal()
	if certified == nil {
		return fmt.Errorf("certificate does not match %s: entry %d is a governance action that concerns no change", path, decision.Index)
	}
	request.IdempotencyKey = cmp.Or(request.IdempotencyKey, certified.GetIdempotencyKey())
	proposal, err := request.BuildProposal(certified.GetClient())
	if err != nil {
		return err
	}
	if err := decision.CheckProposal(proposal); err != nil {
		return fmt.Errorf("certificate does not match %s: %w", path, err)
	}
	return nil
}
