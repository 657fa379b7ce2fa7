package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/devnet"
	"github.com/pilgrim-cloud/declog/terraform"
)

// planFlags name a Terraform plan and its workspace.
type planFlags struct {
	path, directory string
}

func (f *planFlags) addWorkspaceFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "workspace", "", "`DIRECTORY` of the plan's evidence and certificates (default NAME.declog for NAME.json)")
}

// addFlags is for a command that takes either one argument or a plan.
func (f *planFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "terraform-plan", "", "use every change of `FILE`, the output of 'terraform show -json'")
	f.addWorkspaceFlag(command)
	command.Args = func(command *cobra.Command, arguments []string) error {
		switch {
		case f.path != "" && len(arguments) > 0:
			return fmt.Errorf("--terraform-plan excludes the argument %q", arguments[0])
		case f.path != "":
			return nil
		case f.directory != "":
			return fmt.Errorf("--workspace %s requires --terraform-plan", f.directory)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
}

// loadWorkspace reads the plan and passes it to terraform.CreateWorkspace or terraform.OpenWorkspace.
func (f *planFlags) loadWorkspace(load func(string, *terraform.Plan) (*terraform.Workspace, error)) (*terraform.Workspace, error) {
	plan, err := terraform.ReadPlanFile(f.path)
	if err != nil {
		return nil, err
	}
	return load(cmp.Or(f.directory, terraform.GetDefaultDirectory(f.path)), plan)
}

// planChangeReport is one change in the output of plan, submit and gate.
type planChangeReport struct {
	Address   string          `json:"address"`
	Action    string          `json:"action"`
	Resource  string          `json:"resource"`
	Content   json.RawMessage `json:"content"`
	Directory string          `json:"directory"`
	// Status is an outcome or "undecided" after submit, and "passed" or "blocked" after gate.
	Status     string  `json:"status,omitempty"`
	Index      *uint64 `json:"index,omitempty"`
	ProposalID string  `json:"proposal_id,omitempty"`
	Reason     string  `json:"reason,omitempty"`
}

// planReport is the output of plan, submit and gate.
type planReport struct {
	Summary string             `json:"summary"`
	Changes []planChangeReport `json:"changes"`
}

func listChangeReports(workspace *terraform.Workspace) []planChangeReport {
	reports := make([]planChangeReport, len(workspace.Changes))
	for index, change := range workspace.Changes {
		reports[index] = planChangeReport{
			Address: change.Address, Action: change.GetAction(), Resource: change.GetResource(), Content: json.RawMessage(change.GetContent()),
			Directory: workspace.GetChangeDirectory(change), Reason: strings.Join(change.Gaps, "; "),
		}
	}
	return reports
}

func (app *application) printPlanReport(report planReport) error {
	if app.jsonOutput {
		return app.printJSON(report)
	}
	var text strings.Builder
	for _, change := range report.Changes {
		heading := change.Action + " " + change.Resource
		if change.Status != "" {
			heading = change.Status + ": " + heading
		}
		if change.Index != nil {
			heading += fmt.Sprintf(" (entry %d)", *change.Index)
		}
		fmt.Fprintln(&text, escapeText(heading))
		if change.Action != terraform.ActionUnmapped {
			fmt.Fprintln(&text, "  content:  ", escapeText(string(change.Content)))
		}
		if change.Reason != "" {
			fmt.Fprintln(&text, "  reason:   ", escapeText(change.Reason))
		}
		fmt.Fprintln(&text, "  directory:", escapeText(change.Directory))
	}
	_, err := fmt.Fprintln(app.stdout, text.String()+report.Summary)
	return err
}

func newPlanCommand(app *application) *cobra.Command {
	var plan planFlags
	var devDirectory string
	command := &cobra.Command{
		Use:   "plan FILE",
		Short: "List the changes of a Terraform or OpenTofu plan and create a directory for the evidence of each",
		Long: `Map the output of 'terraform show -json' to changes, and create the plan's workspace. It contacts no validator.
Put attested evidence into each change's directory evidence/, then run 'declog submit --terraform-plan FILE'.`,
		Example: "  declog plan plan.json --simulate-evidence D",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			plan.path = arguments[0]
			workspace, err := plan.loadWorkspace(terraform.CreateWorkspace)
			if err != nil {
				return err
			}
			if devDirectory != "" {
				if err := simulateEvidence(workspace, devDirectory); err != nil {
					return fmt.Errorf("--simulate-evidence: %w", err)
				}
			}
			unmappedCount := 0
			for _, change := range workspace.Changes {
				if change.GetAction() == terraform.ActionUnmapped {
					unmappedCount++
				}
			}
			return app.printPlanReport(planReport{
				Summary: fmt.Sprintf("%d of %d changes are mapped to a domain", len(workspace.Changes)-unmappedCount, len(workspace.Changes)),
				Changes: listChangeReports(workspace),
			})
		},
	}
	plan.addWorkspaceFlag(command)
	command.Flags().StringVar(&devDirectory, "simulate-evidence", "", "fabricate favorable evidence and attest it with the keys in the `DIRECTORY` of 'declog dev'")
	return command
}

func simulateEvidence(workspace *terraform.Workspace, devDirectory string) error {
	deployment, err := devnet.Load(devDirectory)
	if err != nil {
		return err
	}
	if !deployment.Log.Genesis.GetSimulation() {
		return fmt.Errorf("the log in %s is not a simulation", devDirectory)
	}
	generator, err := deployment.NewGenerator()
	if err != nil {
		return err
	}
	for _, change := range workspace.Changes {
		evidence, err := generator.FabricateEvidence(change.Change)
		if err != nil {
			return fmt.Errorf("resource %s: %w", change.Address, err)
		}
		if _, err := client.WriteEvidenceFiles(workspace.GetEvidenceDirectory(change), evidence); err != nil {
			return err
		}
	}
	return nil
}
