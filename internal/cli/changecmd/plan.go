package changecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/pipeline"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// planFlags name a Terraform plan and its workspace.
type planFlags struct {
	savedPlan                terraform.SavedPlan
	path, directory, account string
	// disclosurePath is that of the flag, or after loadPlan that of the file which was read or is expected.
	disclosurePath string
	// parsed is nil until loadPlan has read a plan.
	parsed *terraform.Plan
}

func (f *planFlags) addWorkspaceFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "workspace", "", "`DIRECTORY` of the plan's evidence and certificates (default NAME.declog for NAME.json)")
	command.Flags().StringVar(&f.account, "account", "", "bind the plan's changes to the account `ID` of the credentials in use; pass it to plan, submit and gate")
	command.Flags().StringVar(&f.savedPlan.Path, "saved-plan", "", "require the plan's JSON to be that of this `FILE` of 'terraform plan -out'; pass it to plan, submit, gate and record")
	command.Flags().StringVar(&f.disclosurePath, "disclosure", "", "`FILE` that lists what the plan may log (default "+
		disclosure.DefaultName+" beside the plan, or else in the working directory)")
	command.Flags().Func("terraform-command", "`COMMAND` that reads a saved plan, such as 'tofu -chdir=infra' (default: terraform, then tofu)", func(text string) error {
		f.savedPlan.Command = strings.Fields(text)
		return nil
	})
}

// addFlags is for a command that takes either one argument or a plan.
func (f *planFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "terraform-plan", "", "use every change of `FILE`, a saved plan or the output of 'terraform show -json'")
	f.addWorkspaceFlags(command)
	command.Args = func(command *cobra.Command, arguments []string) error {
		switch {
		case f.path != "" && len(arguments) > 0:
			return fmt.Errorf("--terraform-plan excludes the argument %q", arguments[0])
		case f.path != "":
			return nil
		case f.account != "":
			return fmt.Errorf("--account %s requires --terraform-plan", f.account)
		case f.savedPlan.Path != "":
			return fmt.Errorf("--saved-plan %s requires --terraform-plan", f.savedPlan.Path)
		case f.disclosurePath != "":
			return fmt.Errorf("--disclosure %s requires --terraform-plan", f.disclosurePath)
		case f.directory != "":
			return fmt.Errorf("--workspace %s requires --terraform-plan", f.directory)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
}

func (f *planFlags) readPlan(ctx context.Context) (*terraform.Plan, error) {
	switch {
	case f.savedPlan.Path != "":
		return f.savedPlan.ReadMatchingPlan(ctx, f.path)
	case terraform.IsSavedPlan(f.path):
		savedPlan := f.savedPlan
		savedPlan.Path = f.path
		return savedPlan.ReadPlan(ctx)
	}
	return terraform.ReadPlanFile(f.path)
}

// loadPlan reads the plan, if the flags name one. Call it before a timeout for the cluster starts, because `show -json` can take minutes.
func (f *planFlags) loadPlan(ctx context.Context) error {
	if f.path == "" {
		return nil
	}
	return f.setPlan(func() (*terraform.Plan, error) { return f.readPlan(ctx) })
}

// createPlan is loadPlan for a saved plan that it first creates with options.
func (f *planFlags) createPlan(ctx context.Context, options []string, output io.Writer) error {
	savedPlan := f.savedPlan
	savedPlan.Path = f.path
	return f.setPlan(func() (*terraform.Plan, error) { return savedPlan.CreatePlan(ctx, options, output) })
}

// setPlan reads the disclosure file first, so that an error in it does not wait for Terraform.
func (f *planFlags) setPlan(getPlan func() (*terraform.Plan, error)) error {
	file, err := f.readDisclosure()
	if err != nil {
		return err
	}
	if f.parsed, err = getPlan(); err == nil {
		f.parsed.Account, f.parsed.Disclosure = f.account, file
	}
	return err
}

// loadWorkspace passes the result of loadPlan to load, with the directory of its workspace.
func (f *planFlags) loadWorkspace(load func(string, *terraform.Plan) (*terraform.Workspace, error)) (*terraform.Workspace, error) {
	return load(f.getDirectory(), f.parsed)
}

func (f *planFlags) getDirectory() string {
	return cmp.Or(f.directory, terraform.GetDefaultDirectory(f.path))
}

// EvidenceFabricator writes favorable evidence into workspace, attested with the keys in the directory of 'declog dev'.
type EvidenceFabricator func(workspace *terraform.Workspace, devDirectory string) error

func NewPlanCommand(app *console.Application, fabricateEvidence EvidenceFabricator) *cobra.Command {
	var plan planFlags
	var devDirectory, exemptionsPath string
	var createsPlan bool
	cluster := console.ClusterFlags{Timeout: console.DefaultReadTimeout}
	command := &cobra.Command{
		Use:   "plan FILE [--create [-- OPTION...]]",
		Short: "List the changes of a Terraform or OpenTofu plan and create a directory for the evidence of each",
		Long: `Map a saved plan or the output of 'terraform show -json' to changes, and create the plan's workspace. Only --config contacts validators.
Put attested evidence into each change's directory evidence/, then run 'declog submit --terraform-plan FILE'.

Nothing enters the log unless the disclosure file permits it. If the file lacks lines, the command prints them for review and exits with 1.

With --create, it first runs 'terraform plan -out FILE' with the options after '--'. Any other plan can lack a tag that protects an
existing object, so its changes of such objects escalate.`,
		Example: "  declog plan plan.json --simulate-evidence D",
		Args: func(command *cobra.Command, arguments []string) error {
			if createsPlan && command.ArgsLenAtDash() == 1 {
				return nil
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if plan.path = arguments[0]; plan.path == "" {
				return console.NewUsageError("the name of the plan is empty")
			}
			if createsPlan {
				err = plan.createPlan(command.Context(), arguments[1:], app.Stderr)
			} else {
				err = plan.loadPlan(command.Context())
			}
			if err != nil {
				return err
			}
			if devDirectory != "" && plan.savedPlan.Path == "" && !terraform.IsSavedPlan(plan.path) { // --create cannot produce a JSON example.
				plan.parsed.IsRefreshed = true
			}
			workspace, err := plan.loadWorkspace(func(directory string, parsed *terraform.Plan) (workspace *terraform.Workspace, err error) {
				if cluster.ConfigPath != "" {
					err = cluster.CallCluster(command, func(ctx context.Context, connection *client.Client) error {
						workspace, err = pipeline.CreateWorkspace(ctx, connection, directory, parsed)
						return err
					})
					return workspace, err
				}
				if exemptionsPath != "" {
					if parsed.Exemptions, err = pipeline.ReadExemptionsFile(exemptionsPath); err != nil {
						return nil, err
					}
				}
				return terraform.CreateWorkspace(directory, parsed)
			})
			if errors.Is(err, terraform.ErrUnknownValue) { // The lines for 'declog apply' need no cluster and no write access.
				if missing, isMissing := errors.AsType[*disclosure.MissingLinesError](plan.parsed.CheckApplication()); isMissing {
					err = errors.Join(err, missing)
				}
			}
			if err != nil {
				return err
			}
			if devDirectory != "" {
				if err := fabricateEvidence(workspace, devDirectory); err != nil {
					return fmt.Errorf("--simulate-evidence: %w", err)
				}
			}
			unmappedCount := 0
			for _, change := range workspace.Changes {
				if change.GetAction() == terraform.ActionUnmapped {
					unmappedCount++
				}
			}
			list := newChangeList(workspace)
			list.Summary = fmt.Sprintf("%d of %d changes are mapped to a domain", len(workspace.Changes)-unmappedCount, len(workspace.Changes))
			return printChangeList(app, list)
		},
	}
	plan.addWorkspaceFlags(command)
	plan.printMissingLinesOnFailure(app, command)
	command.Flags().StringVar(&cluster.ConfigPath, "config", "", "leave out the resources that are exempt in the log of this client configuration `FILE`")
	command.Flags().StringVar(&exemptionsPath, "exemptions", "", "preview the exemptions in this `FILE`; submit and gate use those in force")
	command.Flags().BoolVar(&createsPlan, "create", false, "first run 'terraform plan -out FILE', so that the plan is known to have the current tags")
	command.MarkFlagsMutuallyExclusive("config", "exemptions")
	command.MarkFlagsMutuallyExclusive("create", "saved-plan")
	command.Flags().StringVar(&devDirectory, "simulate-evidence", "", "fabricate favorable evidence and attest it with the keys in the `DIRECTORY` of 'declog dev'; a plan's JSON then counts as made by --create")
	return command
}
