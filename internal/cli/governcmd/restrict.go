package governcmd

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/keystore"
)

func NewRestrictionsCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("restrictions", "Place, list and release legal holds and change freezes",
		`While a restriction covers a change, that change is not committed, cannot be approved and does not pass the gate.
One operator places a restriction, and m operators release it. An attestor can do both for its own, within its scope.`,
		newPlaceRestrictionCommand(app), newListRestrictionsCommand(app), newReleaseRestrictionsCommand(app))
}

// findSigningAttestor returns the attestor that has the first key, or "" if operators sign.
func (f *actionFlags) findSigningAttestor(state governance.State) (string, error) {
	if len(f.keyPaths) == 0 {
		return "", nil
	}
	key, err := keystore.ReadFile(f.keyPaths[0])
	if err != nil {
		return "", err
	}
	name, _ := state.Log.FindAttestorByKey(key.PublicKey)
	return name, nil
}

func newPlaceRestrictionCommand(app *console.Application) *cobra.Command {
	var flags actionFlags
	var actions []string
	command := &cobra.Command{
		Use:     "place PATTERN [--action A]... --config C (--key K | --output FILE)",
		Short:   "Restrict the changes of resources, with the key of one operator or attestor",
		Long:    `Restrict the resources that PATTERN selects: a name, or a prefix followed by "*". The index of the new entry identifies the restriction.`,
		Example: "  declog restrictions place 'bucket/invoices*' --action data.delete --reason 'legal hold 114' --config D/client.toml --key D/operators/operator-0.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("action") && len(actions) == 0 {
				return console.NewUsageError("--action is empty; omit it to restrict all actions")
			}
			return flags.runAction(command, app, func(_ context.Context, _ *client.Client, state governance.State) (*governance.Draft, error) {
				attestor, err := flags.findSigningAttestor(state)
				if err != nil {
					return nil, err
				}
				return wrapDraft(state)(state.DraftRestriction(flags.reason, attestor, arguments[0], actions, time.Now()))
			})
		},
	}
	flags.addFlags(command, true, true)
	command.Flags().StringSliceVar(&actions, "action", nil, "restrict only this `ACTION`, such as data.delete; repeatable (default all)")
	return command
}

func newReleaseRestrictionsCommand(app *console.Application) *cobra.Command {
	var flags actionFlags
	command := &cobra.Command{
		Use:     "release INDEX... --config C (--key K... | --output FILE)",
		Short:   "End restrictions, with the keys of m operators or of the attestor that placed them",
		Example: "  declog restrictions release 17 --config D/client.toml --key D/operators/operator-0.key --key D/operators/operator-1.key",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var indexes []uint64
			for _, argument := range arguments {
				index, err := strconv.ParseUint(argument, 10, 64)
				if err != nil {
					return console.NewUsageError("argument is %q, expected an index that 'declog restrictions list' prints", argument)
				}
				indexes = append(indexes, index)
			}
			return flags.runAction(command, app, func(_ context.Context, _ *client.Client, state governance.State) (*governance.Draft, error) {
				attestor, err := flags.findSigningAttestor(state)
				if err != nil {
					return nil, err
				}
				return wrapDraft(state)(state.DraftRestrictionRelease(flags.reason, attestor, indexes...))
			})
		},
	}
	flags.addFlags(command, true, true)
	return command
}

type restrictionReport struct {
	Index    uint64   `json:"index"`
	Resource string   `json:"resource"`
	Actions  []string `json:"actions,omitempty"`
	Attestor string   `json:"attestor,omitempty"`
}

func newListRestrictionsCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	command := &cobra.Command{
		Use:   "list --config C",
		Short: "Print the restrictions in force",
		Long:  "Print the restrictions in force. 'declog get INDEX' shows who placed one, and why.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				state, err := cluster.GetGovernance(ctx)
				if err != nil {
					return err
				}
				return printRestrictions(app, state)
			})
		},
	}
	flags.AddFlags(command, console.DefaultReadTimeout)
	return command
}

func printRestrictions(app *console.Application, state governance.State) error {
	reports := []restrictionReport{}
	for _, record := range state.Restrictions {
		restriction := record.GetRestriction()
		reports = append(reports, restrictionReport{Index: record.GetEntryIndex(), Resource: restriction.GetResource(), Actions: restriction.GetActions(), Attestor: restriction.GetAttestor()})
	}
	if app.JSONOutput {
		return app.PrintJSON(map[string]any{"restrictions": reports})
	}
	if len(reports) == 0 {
		_, err := fmt.Fprintln(app.Stdout, "No restriction is in force.")
		return err
	}
	table := tabwriter.NewWriter(app.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "INDEX\tRESOURCE\tACTIONS\tPLACED BY")
	for _, report := range reports {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", report.Index, console.EscapeText(report.Resource),
			console.EscapeText(cmp.Or(strings.Join(report.Actions, ","), "all")), console.EscapeText(cmp.Or(report.Attestor, "an operator")))
	}
	return table.Flush()
}
