package main

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/verify"
)

type gateCommand struct {
	genesisPath, proposalPath string
	plan                      planFlags
	options                   verify.GateOptions
}

func newGateCommand(app *application) *cobra.Command {
	var gate gateCommand
	command := &cobra.Command{
		Use:   "gate (CERTIFICATE --proposal FILE | --terraform-plan FILE) --genesis G",
		Short: "Exit 0 only if certificates authorize a change or a whole plan now",
		Long: `Run this immediately before applying. It contacts no validator, and passes only a valid certificate of this log
that commits exactly this change and whose execute-by time has not passed. A plan needs one for each of its changes.

Exit codes: 0 passed, 3 refused, 4 escalated, 2 usage, 1 blocked for another reason; a resolution as for verify.`,
		Example: "  declog gate --terraform-plan plan.json --genesis genesis.json && terraform apply plan",
		RunE: func(_ *cobra.Command, arguments []string) error {
			return app.runWithVerifier(gate.genesisPath, func(verifier *verify.Verifier) error { return gate.run(app, verifier, arguments) })
		},
	}
	gate.plan.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&gate.genesisPath, "genesis", "", "genesis `FILE` of the log")
	flags.StringVar(&gate.proposalPath, "proposal", "", "proposal `FILE` with the change to be applied; its evidence is not read")
	flags.BoolVar(&gate.options.AcceptResolution, "accept-resolution", false, "also pass an escalation that the operators approved")
	flags.BoolVar(&gate.options.AllowSimulation, "allow-simulation", false, "accept a log with simulated judges, such as that of 'declog dev'")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
	command.MarkFlagsOneRequired("proposal", "terraform-plan")
	command.MarkFlagsMutuallyExclusive("proposal", "terraform-plan")
	return command
}

func (g *gateCommand) run(app *application, verifier *verify.Verifier, arguments []string) error {
	var reports []changeReport
	var failures []error
	if g.plan.path == "" {
		change, err := client.ReadProposalChange(g.proposalPath)
		if err != nil {
			return err
		}
		reports = []changeReport{{Action: change.GetAction(), Resource: change.GetResource(), Content: json.RawMessage(change.GetContent())}}
		failures = []error{g.checkChange(verifier, arguments[0], change, &reports[0])}
	} else {
		workspace, err := g.plan.loadWorkspace(terraform.OpenWorkspace)
		if err != nil {
			return err
		}
		reports = listChangeReports(workspace)
		for index, change := range workspace.Changes {
			failures = append(failures, g.checkChange(verifier, workspace.GetCertificatePath(change), change.Change, &reports[index]))
		}
	}
	return app.finishReport(reports, failures, "passed")
}

// checkChange completes report, and returns nil if the certificate at path authorizes change.
func (g *gateCommand) checkChange(verifier *verify.Verifier, path string, change *pb.Change, report *changeReport) error {
	var decision *verify.Decision
	certificate, err := verify.ReadCertificateFile(path)
	if err == nil {
		decision, err = verifier.AuthorizeChange(certificate, change, g.options, time.Now())
	}
	if decision != nil {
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
		return convertOutcome(decision.Outcome)
	}
	return err
}
