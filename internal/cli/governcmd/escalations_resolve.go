package governcmd

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
)

type resolveCommand struct {
	*console.Application
	action               actionFlags
	selection            selectionFlags
	team                 string
	isApproved, isDenied bool
}

func newResolveCommand(app *console.Application) *cobra.Command {
	r := &resolveCommand{Application: app}
	command := &cobra.Command{
		Use:   "resolve (INDEX|ID... | --group INDEX | FILTERS) (--approve | --deny) --config C (--key K... | --output FILE)",
		Short: "Approve or deny escalated changes, with one signature of each of m operators",
		Long: `Record the operators' answer to up to 5,000 escalations, each at most once and within 90 days.
With --output, it prints each change; continue with 'declog governance sign' and 'declog governance submit'.
Approving by filters needs --output or --group, because new escalations can match them at any time.`,
		Example: "  declog escalations resolve --group 516 --approve --config D/client.toml --output draft.json",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := r.parseSelection(command, arguments); err != nil {
				return err
			}
			return r.action.runAction(command, app, r.buildDraft)
		},
	}
	r.action.addFlags(command, true, true)
	r.selection.addFlags(command, "cause")
	command.Flags().StringVar(&r.team, "team", "", "let the reviewers of this `TEAM` sign instead of the operators")
	command.Flags().BoolVar(&r.isApproved, "approve", false, "approve the changes")
	command.Flags().BoolVar(&r.isDenied, "deny", false, "deny the changes")
	return command
}

func (r *resolveCommand) parseSelection(command *cobra.Command, arguments []string) error {
	if err := r.selection.parseSelection(command, arguments); err != nil {
		return err
	}
	switch hasFilter := r.selection.hasFilter(); {
	case r.isApproved == r.isDenied:
		return console.NewUsageError("expected exactly one of --approve and --deny")
	case hasFilter == (len(arguments) > 0):
		return console.NewUsageError("expected either INDEX|ID arguments, or --group or other filters")
	case hasFilter && r.isApproved && r.action.draftPath == "" && r.selection.filter.GroupIndex == nil:
		return console.NewUsageError("approving by filters needs --output, which shows the changes first, or --group")
	}
	return nil
}

func (r *resolveCommand) buildDraft(ctx context.Context, cluster *client.Client, state governance.State) (*governance.Draft, error) {
	escalations, err := r.selection.fetchEscalations(ctx, r.Application, cluster)
	if err != nil {
		return nil, err
	}
	return state.DraftTeamResolutions(r.team, r.action.reason, escalations, r.isApproved)
}

// submitGroup fails if an escalation already had the opposite answer.
func submitGroup(ctx context.Context, app *console.Application, cluster *client.Client, draft *governance.Draft, certificate *console.CertificateFlags) error {
	if certificate.HasOutputPath() {
		return console.NewUsageError("--certificate needs a single resolution; fetch each one of a group with 'declog get'")
	}
	resolutions, err := cluster.SubmitResolutions(ctx, draft)
	var resolved []audit.Escalation
	var conflicts []error
	for position, escalation := range draft.ListEscalations() {
		if resolution := resolutions[position]; resolution != nil {
			resolved = append(resolved, audit.DescribeEscalation(escalation, resolution))
			if resolution.GetAction().GetResolution().GetApproved() != draft.Signed.GetAction().GetResolution().GetApproved() {
				conflicts = append(conflicts, fmt.Errorf("entry %d has already given escalation %d the opposite answer", resolution.Index, escalation.Index))
			}
		}
	}
	printErr := printRows(app, "INDEX\tSTATE\tRESOLUTION\n", resolved, func(e audit.Escalation) []any { return []any{e.Index, e.State, *e.ResolutionIndex} })
	app.PrintText("%d of %d escalations resolved as signed", len(resolved)-len(conflicts), len(resolutions))
	if err != nil && ctx.Err() != nil {
		return &console.ExitError{Code: console.ExitNoDecision, Err: fmt.Errorf("no entry in time; repeat the command for the rest: %w", err)}
	}
	return errors.Join(append(conflicts, err, printErr)...)
}
