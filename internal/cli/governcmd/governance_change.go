package governcmd

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// changeFlags describe the operations of one configuration change.
type changeFlags struct {
	*pflag.FlagSet
	roles              []string
	operators          operatorFlags
	allowsUncalibrated bool
	members            memberFlags
	protocol           console.ProtocolFlags
	finalization       finalizationFlags

	votesPaths, retainedPaths []string
	risks                     riskFlags
	validity                  time.Duration
}

// newChangeCommand returns the command "apply" or "draft".
func newChangeCommand(app *console.Application, name string) *cobra.Command {
	var action actionFlags
	var change changeFlags
	command := &cobra.Command{
		Use:   "apply OPERATIONS --config C --key K...",
		Short: "Draft, sign and submit a configuration change in one step",
		Long: `The operation flags can be repeated and combined. They make one entry, and take effect together or not at all.
A new policy, judge version or quarantine needs new profiles in the same change: see --votes and --retained-votes.`,
		Example: "  declog governance " + name + " --config D/client.toml --quarantine lineage-3 --retained-votes D/votes.csv",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return action.runAction(command, app, func(ctx context.Context, cluster *client.Client, state governance.State) (*governance.Draft, error) {
				history := logHistory{cluster, action.cluster.ConfigPath}
				draft, err := change.buildDraft(ctx, app, history, state, action.reason)
				if err != nil {
					return nil, err
				}
				return draft, change.finalization.checkUpgraded(ctx, cluster, draft.Signed.GetAction())
			})
		},
	}
	if name == "draft" {
		command.Use, command.Short = "draft OPERATIONS --config C --output FILE", "Write a configuration change to a file, for the operators to sign"
		command.Example += " --output change.json"
	} else {
		addForceFlag(command, &action.isForced)
		command.Example += " --key D/operators/operator-0.key --key D/operators/operator-1.key"
	}
	action.addFlags(command, name != "draft", name == "draft")
	action.addAbandonFlag(command)
	change.addFlags(command.Flags())
	return command
}

func (f *changeFlags) addFlags(flags *pflag.FlagSet) {
	f.FlagSet = flags
	for _, flag := range operationFlags {
		flags.StringArray(flag.name, nil, flag.usage)
	}
	flags.StringSliceVar(&f.roles, "roles", nil, "`ROLES` of each --register-client, from proposer, reader, executor, gateway, operator and canary (default: as before, else proposer)")
	flags.StringArray("scope", nil, "replace a client's resources: `CLIENT=PATTERN`, a name or a prefix followed by *; repeat it for several patterns")
	flags.StringArray("restriction-scope", nil, "replace the resources that an attestor may restrict: `ATTESTOR=PATTERN`, repeatable, or ATTESTOR= for none")
	flags.StringArrayVar(&f.votesPaths, "votes", nil, "install or renew the profile of each domain in this votes `FILE`")
	flags.StringArrayVar(&f.retainedPaths, "retained-votes", nil, "derive the profiles again, for the new quarantine, from the votes `FILE` behind them")
	flags.DurationVar(&f.validity, "valid-for", defaultProfileValidity, "time from the oldest vote until the profiles of --votes expire")
	flags.BoolVar(&f.allowsUncalibrated, "allow-uncalibrated", false, "proceed although a domain is left without a profile, and escalates every proposal")
	f.risks.addFlags(flags)
	f.members.addFlags(flags)
	f.protocol.AddFlags(flags)
	f.finalization.addFlags(flags)
	f.operators.addFlags(flags)
}

func (f *changeFlags) listValues(name string) []string {
	return f.Lookup(name).Value.(pflag.SliceValue).GetSlice()
}

func (f *changeFlags) buildDraft(ctx context.Context, app *console.Application, history logHistory, state governance.State, reason string) (*governance.Draft, error) {
	operations, err := f.protocol.ListOperations(app, state)
	if err != nil {
		return nil, err
	}
	others, err := f.listOperations(state)
	if err != nil {
		return nil, err
	}
	finalizations, err := f.finalization.listOperations()
	if err != nil {
		return nil, err
	}
	operations = slices.Concat(operations, others, finalizations)
	if len(operations)+len(f.votesPaths)+len(f.retainedPaths) == 0 {
		return nil, console.NewUsageError("no operation is given")
	}
	next := state
	if len(operations) > 0 {
		if next, err = state.PreviewOperations(operations...); err != nil {
			return nil, err
		}
	}
	results, err := f.calibrateFiles(ctx, history, state.Log, next.Log)
	if err != nil {
		return nil, err
	}
	for _, result := range results {
		if warning := result.DescribeLooseRisks(); warning != "" {
			fmt.Fprintf(app.Stderr, "warning: %s\n", warning)
		}
		for _, warning := range result.Report.Warnings {
			fmt.Fprintf(app.Stderr, "warning: domain %q: %s\n", result.Domain, warning)
		}
		switch {
		case result.Profile != nil:
			operations = append(operations, &pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: result.Profile}})
		case next.Log.FindDomain(result.Domain).Rule != nil:
			return nil, fmt.Errorf("by these votes, domain %q is %s; its profile stays in force unless you suspend the domain", result.Domain, result.Report.Summarize())
		case !f.allowsUncalibrated:
			return nil, fmt.Errorf("by these votes, domain %q is %s; see --outage-reserve, --delta, --epsilon and --allow-uncalibrated", result.Domain, result.Report.Summarize())
		default:
			fmt.Fprintf(app.Stderr, "Domain %q is %s\n", result.Domain, result.Report.Summarize())
		}
	}
	if err := history.addSampleSecrets(app.Stderr, operations); err != nil {
		return nil, err
	}
	draft, err := wrapDraft(state)(state.DraftChange(reason, operations...))
	if err == nil && !f.allowsUncalibrated && len(draft.ListUncalibrated()) > 0 {
		return nil, fmt.Errorf("the change leaves the domains %q uncalibrated; add --votes, --retained-votes or --allow-uncalibrated", draft.ListUncalibrated())
	}
	return draft, err
}
