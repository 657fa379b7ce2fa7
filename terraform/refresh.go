package terraform

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// A plan does not record -refresh=false or TF_AWS_IGNORE_TAGS_*, and its JSON does not record -target. Each can omit a tag that protects an object.
//
// Invariant: without a proxy, a change that depends on the tags of an existing object commits only if Plan.IsRefreshed is set.

// refreshedPlanFile, in a workspace, has the digest of the plan for which Plan.IsRefreshed was set.
const refreshedPlanFile = "refreshed-plan.digest"

// failureLogSuffix, after the path of a plan, names the file with the output of the failed planning command.
const failureLogSuffix = ".failure.log"

// refreshingOption matches the options of `terraform plan` with which it still reads every resource and data source.
var refreshingOption = compileLazily(`^--?(compact-warnings|concise|destroy|input|lock|lock-timeout|no-color|parallelism|replace|var|var-file)(=|$)`)

// CreatePlan runs `plan` with options, which must have the form -NAME or -NAME=VALUE, and writes s.Path.
// It returns the result of ReadPlan with IsRefreshed set. output gets the program's output once the plan shows which
// values to mask. If the program fails, no plan shows them, so output gets nothing, and the error names a file.
func (s SavedPlan) CreatePlan(ctx context.Context, options []string, output io.Writer) (*Plan, error) {
	if err := cmp.Or(checkPlanOptions(options), checkIgnoredTagVariables()); err != nil {
		return nil, err
	}
	path, err := filepath.Abs(s.Path)
	if err != nil {
		return nil, err
	}
	// An earlier file must not pass for the result of a program that exits with 0 and writes none.
	if IsSavedPlan(path) {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	if err := os.Remove(path + failureLogSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	arguments := s.Command
	if len(arguments) == 0 {
		if arguments = []string{"terraform"}; !isInstalled("terraform") {
			arguments = []string{"tofu"}
		}
	}
	command := exec.CommandContext(ctx, arguments[0], slices.Concat(arguments[1:], []string{"plan", "-input=false"}, options, []string{"-refresh=true", "-out=" + path})...)
	mask := &outputMask{forms: sensitiveValueSet{}}
	spools, err := attachSpools(command, mask, output, output)
	if err != nil {
		return nil, err
	}
	defer spools.closeFiles()
	command.Dir = s.findDirectory()
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // SIGKILL would leave the state locked.
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("%s plan: %w; %s", arguments[0], err, spools.saveOutput(path+failureLogSuffix))
	}
	plan, err := s.ReadPlan(ctx)
	if err != nil {
		return nil, err
	}
	mask.addValues(plan.listSensitiveValues())
	if err := spools.relayRemainders(); err != nil {
		return nil, err
	}
	if plan.sources == nil { // A remote run has an environment of its own, and only the sources show a dynamic block ignore_tags.
		return nil, fmt.Errorf("%s is encrypted or from a remote run, so it can lack tags: %w", s.Path, ErrSavedPlanRequired)
	}
	plan.IsRefreshed = true
	return plan, nil
}

func isInstalled(program string) bool {
	_, err := exec.LookPath(program)
	return err == nil
}

// checkPlanOptions also checks the variables from which Terraform takes further options. Its error quotes no value, which can be a secret.
func checkPlanOptions(options []string) error {
	for _, origin := range []string{"", "TF_CLI_ARGS", "TF_CLI_ARGS_plan"} {
		if origin != "" {
			options = strings.Fields(os.Getenv(origin))
		}
		for index, option := range options {
			if !refreshingOption().MatchString(option) {
				return fmt.Errorf("option %d of %s is not known to leave the refresh complete; expected -var=NAME=VALUE, -var-file=FILE, -replace=ADDRESS, -destroy, "+
					"or an option for locks, parallelism or output; for -target or -refresh=false, use 'declog apply'", index+1, cmp.Or(origin, "the planning command"))
			}
		}
	}
	return nil
}

// checkRefresh reports a gap if a mapped change depends on the tags of an existing object, and the planning command can have omitted one.
func (m *resourceMapper) checkRefresh() {
	if (m.before != nil || m.hasPlannedOwner) && !m.plan.isProxied && !m.plan.IsRefreshed {
		m.addGap("the plan can lack a tag that protects the object, its security group or its principal: check their tags, or use 'declog plan --create' or 'declog apply'")
	}
}

// storeRefresh records plan.IsRefreshed in directory, for the later commands of the pipeline.
func storeRefresh(directory string, plan *Plan) error {
	if !plan.IsRefreshed {
		return nil
	}
	return durable.WriteFile(filepath.Join(directory, refreshedPlanFile), plan.digest[:], 0o600)
}

// loadRefresh sets plan.IsRefreshed if storeRefresh has recorded it for this plan.
func loadRefresh(directory string, plan *Plan) error {
	digest, err := textfile.ReadBytes(filepath.Join(directory, refreshedPlanFile), textfile.MaxSettingsBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	plan.IsRefreshed = plan.IsRefreshed || bytes.Equal(digest, plan.digest[:])
	return err
}
