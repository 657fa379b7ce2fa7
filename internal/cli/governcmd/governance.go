package governcmd

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/keystore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func NewGovernanceCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("governance", "Change profiles, policies and keys, or suspend a domain",
		`Each governance action is a log entry that m of the n operators sign; one operator can suspend.
With the keys at hand, use apply. Otherwise use draft, pass the file to each operator for show and sign, then submit.`,
		newGovernanceStatusCommand(app), newChangeCommand(app, "apply"), newChangeCommand(app, "draft"),
		newShowDraftCommand(app), newSignDraftCommand(app), newSubmitDraftCommand(app), newSuspendCommand(app), newWaiveCommand(app), newPrepareOperatorCommand(app))
}

// actionFlags are the flags of the commands that make an action, and either submit it or write it as a draft.
type actionFlags struct {
	cluster     console.ClusterFlags
	certificate console.CertificateFlags
	reason      string
	keyPaths    []string
	draftPath   string
	isForced    bool
	// abandonsRationales becomes a field of the action, which the operators sign.
	abandonsRationales bool
}

func (f *actionFlags) addFlags(command *cobra.Command, canSubmit, canDraft bool) {
	f.cluster.AddFlags(command, console.DefaultDecisionTimeout)
	flags := command.Flags()
	flags.StringVar(&f.reason, "reason", "", "`TEXT` that the entry records for auditors")
	flags.StringArrayVar(&f.keyPaths, "key", nil, "sign with this operator key `FILE`; repeat it for each operator")
	var targets []string
	if canSubmit {
		targets = append(targets, "key")
		f.certificate.AddOutputFlag(command)
	}
	if canDraft {
		targets = append(targets, "output")
		flags.StringVar(&f.draftPath, "output", "", "write a draft to `FILE` for the operators to sign, and submit nothing")
	}
	if len(targets) == 1 {
		cobra.CheckErr(command.MarkFlagRequired(targets[0]))
	} else {
		command.MarkFlagsOneRequired(targets...)
	}
}

func (f *actionFlags) addAbandonFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.abandonsRationales, "abandon-rationales", false, "accept the loss of rationales that are not yet converted from before release 0.4, or not handed over by a departed validator")
}

// runAction drafts an action for the state in force, signs it with the keys, and submits it or writes the draft.
func (f *actionFlags) runAction(command *cobra.Command, app *console.Application, buildDraft func(context.Context, *client.Client, governance.State) (*governance.Draft, error)) error {
	// An unset shell variable must not turn a draft into a submission.
	if command.Flags().Changed("output") && f.draftPath == "" {
		return console.NewUsageError("--output is empty")
	}
	return f.cluster.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
		state, err := cluster.GetGovernance(ctx)
		if err != nil {
			return err
		}
		draft, err := buildDraft(ctx, cluster, state)
		if err != nil {
			return err
		}
		draft.Signed.Action.AbandonsRationales = f.abandonsRationales
		if err := signDraft(ctx, draft, f.keyPaths); err != nil {
			return err
		}
		if f.draftPath != "" {
			return saveDraft(app, draft, f.draftPath)
		}
		return submitDraft(ctx, app, cluster, draft, &f.certificate, f.isForced)
	})
}

// wrapDraft turns the result of one of the Draft methods of state into a draft.
func wrapDraft(state governance.State) func(*pb.SignedAction, error) (*governance.Draft, error) {
	return func(signed *pb.SignedAction, err error) (*governance.Draft, error) {
		if err != nil {
			return nil, err
		}
		return governance.NewDraft(state, signed)
	}
}

func signDraft(ctx context.Context, draft *governance.Draft, keyPaths []string) error {
	for _, path := range keyPaths {
		key, err := keystore.Open(ctx, path)
		if err != nil {
			return err
		}
		if err := signing.UseKey(ctx, key, draft.Sign); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func saveDraft(app *console.Application, draft *governance.Draft, path string) error {
	if err := draft.WriteFile(path); err != nil {
		return fmt.Errorf("write draft: %w", err)
	}
	return printDraft(app, draft)
}

func submitDraft(ctx context.Context, app *console.Application, cluster *client.Client, draft *governance.Draft, certificate *console.CertificateFlags, isForced bool) error {
	if err := certificate.CheckOutputPath(); err != nil {
		return err
	}
	if missingCount := draft.CountMissingSignatures(); missingCount > 0 {
		return fmt.Errorf("the action has the signatures of %q and needs %d more", draft.ListSigners(), missingCount)
	}
	if len(draft.Group) > 0 {
		return submitGroup(ctx, app, cluster, draft, certificate)
	}
	if err := checkMembershipChange(ctx, app, cluster, draft.Before.Log, draft.After.Log, isForced, draft.Signed.GetAction().GetAbandonsRationales()); err != nil {
		return err
	}
	for _, operation := range draft.Signed.GetAction().GetChange().GetOperations() {
		if hold := operation.GetPlaceHold(); hold != nil && app.SkipPrunedEntries(ctx, cluster, hold.GetFirstIndex()) > hold.GetFirstIndex() {
			fmt.Fprintf(app.Stderr, "Legal hold %q keeps only the remaining entries.\n", hold.GetName())
		}
	}
	decision, err := cluster.SubmitAction(ctx, draft.Signed)
	if resolution := draft.Signed.GetAction().GetResolution(); resolution != nil && errors.Is(err, client.ErrKeyConflict) {
		// As in a group, only the opposite answer is a conflict.
		earlier, lookupErr := cluster.GetResolution(ctx, resolution.GetEscalationIndex())
		if lookupErr == nil && earlier.GetAction().GetResolution().GetApproved() == resolution.GetApproved() {
			decision, err = earlier, app.PrintNote(fmt.Sprintf("entry %d has already given the same answer", earlier.Index))
		}
	}
	if err != nil && ctx.Err() != nil {
		return &console.ExitError{Code: console.ExitNoDecision, Err: fmt.Errorf("no entry in time; the action %s may still take effect: %w", signing.HashAction(draft.Signed.GetAction()), err)}
	} else if err != nil {
		return err
	}
	// The next command then finds the new epoch in the epoch store.
	if err := cluster.WaitForEpoch(ctx, draft.After.Log.GetEpoch()); err != nil {
		fmt.Fprintf(app.Stderr, "The change is in the log, but %v\n", err)
	}
	if err := reportPropagation(ctx, app, cluster, draft, decision.Index); err != nil {
		return err
	}
	return certificate.DeliverDecision(ctx, app, cluster, decision)
}

func newSuspendCommand(app *console.Application) *cobra.Command {
	var flags actionFlags
	command := &cobra.Command{
		Use:     "suspend DOMAIN --config C (--key K | --output FILE)",
		Short:   "Stop all commits in a domain, with one operator's key",
		Long:    "Escalate the pending and future proposals of a domain. Resume it with 'declog governance apply --resume DOMAIN'.",
		Example: "  declog governance suspend firewall --config D/client.toml --key D/operators/operator-0.key --reason 'poisoned source'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runAction(command, app, func(_ context.Context, _ *client.Client, state governance.State) (*governance.Draft, error) {
				return wrapDraft(state)(state.DraftSuspension(flags.reason, arguments[0]))
			})
		},
	}
	flags.addFlags(command, true, true)
	return command
}

// addGenesisFlag returns the function that reads a draft of the log that --genesis names.
func addGenesisFlag(command *cobra.Command) func(path string) (*governance.Draft, error) {
	genesisPath := command.Flags().String("genesis", "", "genesis `FILE` of the log")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
	return func(path string) (*governance.Draft, error) {
		log, err := genesis.ReadFile(*genesisPath)
		if err != nil {
			return nil, err
		}
		return governance.ReadDraftFile(path, log)
	}
}

func newShowDraftCommand(app *console.Application) *cobra.Command {
	command := &cobra.Command{Use: "show DRAFT --genesis G", Short: "Verify a draft offline and say what it does", Args: cobra.ExactArgs(1)}
	readDraft := addGenesisFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		draft, err := readDraft(arguments[0])
		if err != nil {
			return err
		}
		return printDraft(app, draft)
	}
	return command
}

func newSignDraftCommand(app *console.Application) *cobra.Command {
	command := &cobra.Command{Use: "sign DRAFT --genesis G --key K", Short: "Verify a draft offline and add an operator's signature to the file", Args: cobra.ExactArgs(1)}
	readDraft := addGenesisFlag(command)
	keyPaths := command.Flags().StringArray("key", nil, "operator key `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		draft, err := readDraft(arguments[0])
		if err != nil {
			return err
		}
		if err := signDraft(command.Context(), draft, *keyPaths); err != nil {
			return err
		}
		return saveDraft(app, draft, arguments[0])
	}
	return command
}

func newSubmitDraftCommand(app *console.Application) *cobra.Command {
	var flags console.ClusterFlags
	var certificate console.CertificateFlags
	var isForced bool
	command := &cobra.Command{
		Use:   "submit DRAFT... --config C",
		Short: "Submit a signed draft",
		Long:  "Submit a draft that enough operators have signed, in one file or in separate copies. Repeating it is safe.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.CallCluster(command, func(ctx context.Context, cluster *client.Client) error {
				var merged *governance.Draft
				for _, path := range arguments {
					draft, err := governance.ReadDraftFile(path, cluster.GetLog())
					if err != nil {
						return err
					}
					if merged == nil {
						merged = draft
					} else if err := merged.MergeSignatures(draft); err != nil {
						return fmt.Errorf("%s and %s: %w", arguments[0], path, err)
					}
				}
				if err := submitDraft(ctx, app, cluster, merged, &certificate, isForced); err != nil {
					return err
				}
				return checkRedactionIsComplete(command.Context(), app, cluster, merged.Signed.GetAction(), flags.Timeout)
			})
		},
	}
	flags.AddFlags(command, console.DefaultDecisionTimeout)
	certificate.AddOutputFlag(command)
	addForceFlag(command, &isForced)
	return command
}
