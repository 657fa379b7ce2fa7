package main

import (
	"strings"

	"github.com/spf13/cobra"
)

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:           "declog",
		Short:         "A replicated decision log for infrastructure changes that AI validators approve",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().BoolVar(&app.jsonOutput, "json", false, "print JSON")
	addHelpGroup(root, "Try it locally:",
		newDemoCommand(app), newDevCommand(app))
	addHelpGroup(root, "Submit and apply changes:",
		newPlanCommand(app), newAttestCommand(app), newSubmitCommand(app), newVerifyCommand(app), newGateCommand(app), newRecordCommand(app))
	addHelpGroup(root, "Read the log:",
		newGetCommand(app), newLogCommand(app), newSearchCommand(app), newExplainCommand(app), newEvidenceCommand(app),
		newRationaleCommand(app), newRecountCommand(app), newAuditCommand(app), newUICommand(app))
	addHelpGroup(root, "Govern a log:",
		newGovernanceCommand(app), newEscalationsCommand(app), newMemberCommand(app), newJudgeCommand(app), newCalibrateCommand(app),
		newCanaryCommand(app), newLabelCommand(app), newRedactCommand(app))
	addHelpGroup(root, "Run validators:",
		newKeygenCommand(app), newGenesisCommand(app), newInitCommand(app), newPreflightCommand(app), newNodeCommand(app),
		newStatusCommand(app), newCapacityCommand(app))
	addHelpGroup(root, "Measure and test:",
		newBenchCommand(app), newChaosCommand(app), newEvaluateCommand(app))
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

// newParentCommand returns a command for which a missing or unknown subcommand is a usage error.
func newParentCommand(name, summary, description string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: summary, Long: description, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			var names []string
			for _, subcommand := range subcommands {
				names = append(names, subcommand.Name())
			}
			return newUsageError("expected one of the subcommands %s", strings.Join(names, ", "))
		},
	}
	parent.AddCommand(subcommands...)
	return parent
}
