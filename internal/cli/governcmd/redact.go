package governcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/operator/export"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

type redactCommand struct {
	*console.Application
	flags                 actionFlags
	itemNames             []string
	exportDirectory       string
	redactsAll            bool
	firstIndex, lastIndex uint64
}

func NewRedactCommand(app *console.Application) *cobra.Command {
	r := &redactCommand{Application: app}
	command := &cobra.Command{
		Use:   "redact INDEX|ID [--item NAME... | --all-items] --config C (--key K... | --output FILE)",
		Short: "Withhold evidence from clients and validators for good, with the operators' threshold",
		Long: `The command reads each manifest of the log, or with --export only the candidates, and the action lists the entries that have any of the items.
Each 1,000 entries take one action. With --output, the further ones are FILE.2, FILE.3 and so on; submit them in that order.
All evidence and all rationales of those entries become unreadable, and validators refuse new proposals with the items.
Digests and receipts stay valid. Shards stay on the validators' disks, so also rotate a leaked secret.
If INDEX is a redaction, the command extends it to the entries that it does not list.`,
		Example: "  declog redact 17 --item deploy.log --config D/client.toml --key K0 --key K1 --reason 'holds an access key'",
		Args:    cobra.ExactArgs(1),
		RunE:    r.runRedaction,
	}
	r.flags.addFlags(command, true, true)
	r.flags.addAbandonFlag(command)
	flags := command.Flags()
	flags.StringArrayVar(&r.itemNames, "item", nil, "`NAME` of an evidence item, as 'declog evidence' lists it; repeatable")
	flags.BoolVar(&r.redactsAll, "all-items", false, "redact every item of the entry, including those that other entries share")
	flags.Uint64Var(&r.firstIndex, "from", 0, "first `INDEX` to search for the items (default: the first retained entry)")
	flags.Uint64Var(&r.lastIndex, "to", 0, "last `INDEX` to search (default: the end of the log)")
	flags.StringVar(&r.exportDirectory, "export", "", "`DIRECTORY` of 'declog export'; of its entries, only those that may have the items are read from the log")
	command.MarkFlagsMutuallyExclusive("item", "all-items")
	return command
}

func (r *redactCommand) runRedaction(command *cobra.Command, arguments []string) error {
	var itemDigests [][]byte
	var entries []*pb.Entry
	err := r.flags.cluster.NewEntryRunner(func(ctx context.Context, cluster *client.Client, selector console.EntrySelector) error {
		decision, err := selector.FetchDecision(ctx, cluster, false)
		if err != nil {
			return err
		}
		if itemDigests, err = r.selectItems(ctx, cluster, decision); err == nil {
			entries, err = r.findEntries(command, cluster, itemDigests)
		}
		return err
	})(command, arguments)
	if err == nil && len(entries) == 0 {
		return errors.New("no entry of the searched range has the items, apart from those that are already redacted")
	}
	for len(entries) > 0 && err == nil {
		err = r.runActions(command, itemDigests, entries)
		if err != nil || r.flags.draftPath != "" || command.Flags().Changed("to") {
			return err
		}
		// A further redaction lists the entries that were pending at the search, or submitted since.
		err = r.flags.cluster.CallCluster(command, func(_ context.Context, cluster *client.Client) (err error) {
			if err := waitForPendingProposals(command.Context(), r.Application, cluster, r.flags.cluster.Timeout); err != nil {
				return fmt.Errorf("the redaction is in force, but %w; run 'declog redact' with its index to extend it", err)
			}
			entries, err = r.findEntries(command, cluster, itemDigests)
			return err
		})
	}
	return err
}

// runActions begins with the last entries, because the submission of a draft checks that no later entry remains readable.
func (r *redactCommand) runActions(command *cobra.Command, itemDigests [][]byte, entries []*pb.Entry) error {
	slices.Reverse(entries)
	for offset, listed := range slices.Collect(slices.Chunk(entries, governance.MaxRedactedBundles)) {
		flags := r.flags
		if offset > 0 && flags.draftPath != "" {
			flags.draftPath += fmt.Sprintf(".%d", offset+1)
		}
		if err := flags.runAction(command, r.Application, func(_ context.Context, _ *client.Client, state governance.State) (*governance.Draft, error) {
			return wrapDraft(state)(state.DraftRedaction(flags.reason, itemDigests, listed...))
		}); err != nil {
			return err
		}
		if offset > 0 && flags.draftPath != "" {
			_ = r.PrintNote("the redaction also needs the draft " + flags.draftPath)
		}
	}
	return nil
}

func (r *redactCommand) selectItems(ctx context.Context, cluster *client.Client, decision *verify.Decision) ([][]byte, error) {
	redaction := decision.GetAction().GetRedaction()
	if hasSelection := r.redactsAll || len(r.itemNames) > 0; hasSelection == (redaction != nil) {
		return nil, console.NewUsageError("expected --item or --all-items for a decision, and neither for a redaction")
	} else if !hasSelection {
		return redaction.GetItemDigests(), nil
	}
	manifest, err := cluster.GetManifest(ctx, decision)
	if err != nil {
		return nil, err
	}
	return governance.SelectItemDigests(manifest, r.itemNames...)
}

// findEntries continues after its previous search. It applies the timeout to each entry, because the search of a long log exceeds it.
func (r *redactCommand) findEntries(command *cobra.Command, cluster *client.Client, itemDigests [][]byte) ([]*pb.Entry, error) {
	searched := audit.LogRange{FirstIndex: r.SkipPrunedEntries(command.Context(), cluster, r.firstIndex), Timeout: r.flags.cluster.Timeout}
	if command.Flags().Changed("to") {
		if r.lastIndex < searched.FirstIndex {
			return nil, console.NewUsageError("--to is %d, expected an index from %d on", r.lastIndex, searched.FirstIndex)
		}
		searched.Count = r.lastIndex - searched.FirstIndex + 1
	}
	bar := r.NewProgressBar("entries")
	defer bar.Clear()
	readEntries := audit.LogRange.ReadEntries
	if r.exportDirectory != "" {
		readEntries = export.NewCandidateReader(r.exportDirectory, export.SelectByItem(itemDigests), r.PrintNote)
	}
	return searched.FindEntriesToRedact(command.Context(), cluster, readEntries, itemDigests, func(index uint64) {
		r.firstIndex = index + 1
		bar.ShowCount(index-searched.FirstIndex, searched.Count)
	})
}

// waitForPendingProposals follows a redaction. Validators then vouch for no further proposal with its items, so the next search is the last.
func waitForPendingProposals(ctx context.Context, app *console.Application, cluster *client.Client, timeout time.Duration) error {
	return audit.WaitForPendingProposals(ctx, cluster, timeout, func() { _ = app.PrintNote("waiting for the pending proposals, which may have the items") })
}

// checkRedactionIsComplete returns nil unless action is a redaction. It returns an error if an entry after the last listed one has
// its items, such as one that was decided while operators signed it. timeout applies to each entry.
// It follows the submission: a refusal would leave the listed entries readable, and let further proposals with the items in.
func checkRedactionIsComplete(ctx context.Context, app *console.Application, cluster *client.Client, action *pb.Action, timeout time.Duration) error {
	bundles := action.GetRedaction().GetBundles()
	if len(bundles) == 0 {
		return nil
	}
	remedy := fmt.Sprintf("extend the redaction with 'declog redact %s'", signing.HashAction(action))
	if err := waitForPendingProposals(ctx, app, cluster, timeout); err != nil {
		return fmt.Errorf("the redaction is in force, but %w; %s", err, remedy)
	}
	searched := audit.LogRange{FirstIndex: app.SkipPrunedEntries(ctx, cluster, bundles[len(bundles)-1].GetEntryIndex()+1), Timeout: timeout}
	bar := app.NewProgressBar("entries")
	entries, err := searched.FindEntriesToRedact(ctx, cluster, audit.LogRange.ReadEntries, action.GetRedaction().GetItemDigests(), func(index uint64) { bar.ShowCount(index-searched.FirstIndex, 0) })
	bar.Clear()
	if err != nil {
		return fmt.Errorf("the redaction is in force, but the search for later entries with its items failed (%s); %s", err.Error(), remedy)
	} else if len(entries) == 0 {
		return nil
	}
	var indexes []uint64
	for _, entry := range entries {
		indexes = append(indexes, entry.GetIndex())
	}
	slices.Sort(indexes)
	return fmt.Errorf("the redaction is in force but incomplete: validators can still read its items in the later entries %d; %s", indexes, remedy)
}
