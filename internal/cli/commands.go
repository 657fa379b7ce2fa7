package cli

import (
	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/changecmd"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/cli/gatewaycmd"
	"github.com/pilgrim-cloud/declog/internal/cli/governcmd"
	"github.com/pilgrim-cloud/declog/internal/cli/labcmd"
	"github.com/pilgrim-cloud/declog/internal/cli/nodecmd"
	"github.com/pilgrim-cloud/declog/internal/cli/readcmd"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
)

// newRootCommand passes the parts of internal/lab to the production commands, which cannot import them.
func newRootCommand(app *console.Application) *cobra.Command {
	root := &cobra.Command{
		Use:           "declog",
		Short:         "A replicated decision log for infrastructure changes that AI validators approve",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().BoolVar(&app.JSONOutput, "json", false, "print JSON")
	addHelpGroup(root, "Try it locally:",
		labcmd.NewDemoCommand(app), labcmd.NewDevCommand(app))
	addHelpGroup(root, "Submit and apply changes:",
		changecmd.NewPlanCommand(app, devnet.FabricatePlanEvidence),
		changecmd.NewAttestCommand(app), changecmd.NewAttestorCommand(app), changecmd.NewSubmitCommand(app), changecmd.NewVerifyCommand(app), changecmd.NewGateCommand(app), changecmd.NewRecordCommand(app),
		changecmd.NewApplyCommand(app, devnet.FabricatePlanEvidence), changecmd.NewCheckSecretsCommand(app))
	addHelpGroup(root, "Enforce decisions:", gatewaycmd.NewGatewayCommand(app, labcmd.PrepareGatewayCluster))
	addHelpGroup(root, "Read the log:",
		readcmd.NewGetCommand(app), readcmd.NewLogCommand(app), readcmd.NewSearchCommand(app), readcmd.NewExplainCommand(app), readcmd.NewEvidenceCommand(app),
		readcmd.NewRationaleCommand(app), readcmd.NewRecountCommand(app), readcmd.NewAuditCommand(app), readcmd.NewExportCommand(app), readcmd.NewReportCommand(app), readcmd.NewUICommand(app))
	addHelpGroup(root, "Govern a log:",
		governcmd.NewGovernanceCommand(app), governcmd.NewEscalationsCommand(app),
		governcmd.NewMemberCommand(app, labcmd.NewSimulateMemberCommand(app)), governcmd.NewPolicyCommand(app),
		governcmd.NewJudgeCommand(app, workload.BuildConformanceCases, workload.NewUnsignedForLog),
		governcmd.NewCalibrateCommand(app),
		governcmd.NewSampleCommand(app), governcmd.NewCanaryCommand(app, labcmd.NewAttestedGenerator),
		governcmd.NewLabelCommand(app), governcmd.NewRestrictionsCommand(app), governcmd.NewWithdrawCommand(app), governcmd.NewRedactCommand(app),
		governcmd.NewEmergencyCommand(app))
	addHelpGroup(root, "Run validators:",
		nodecmd.NewKeygenCommand(app), nodecmd.NewGenesisCommand(app), labcmd.NewInitCommand(app), nodecmd.NewFormatCommand(app),
		nodecmd.NewPreflightCommand(app, workload.BuildConformanceCases), nodecmd.NewNodeCommand(app, simnode.Run),
		nodecmd.NewStatusCommand(app), labcmd.NewCapacityCommand(app), nodecmd.NewRecoverCommand(app), nodecmd.NewSuccessorCommand(app))
	addHelpGroup(root, "Measure and test:",
		labcmd.NewBenchCommand(app), labcmd.NewChaosCommand(app), labcmd.NewEvaluateCommand(app))
	root.AddCommand(newVersionCommand(app))
	return root
}

// addHelpGroup adds commands that the help lists under title.
func addHelpGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}
