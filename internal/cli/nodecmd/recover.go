package nodecmd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/recovery"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/verify"
)

type recoverCommand struct {
	*console.Application
	genesisPath, outputDirectory string
	firstIndex, lastIndex        uint64
	ignoresUnconfirmedRedactions bool
}

func NewRecoverCommand(app *console.Application) *cobra.Command {
	r := &recoverCommand{Application: app}
	command := &cobra.Command{
		Use:   "recover STORE... --genesis G --output DIR",
		Short: "Write the full certificate of each archived entry, from the object stores alone",
		Long: `Each STORE is a validator's archive directory, or its node.toml. Any t of the committee may be missing,
and any with t+1 distinct shards of each segment suffice.
Each certificate has the entry's evidence and ballots, and is verified against genesis. The stores are only read.
The rationales of the votes are written to DIR/rationales.`,
		Example: "  declog recover validator-*/node.toml --genesis genesis.json --output recovered",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, storePaths []string) error {
			if !command.Flags().Changed("to") {
				r.lastIndex = math.MaxUint64
			}
			return app.RunWithVerifier(r.genesisPath, func(verifier *verify.Verifier) error {
				return r.recoverEntries(command.Context(), verifier, slices.Compact(slices.Sorted(slices.Values(storePaths))))
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.genesisPath, "genesis", "", "the log's genesis `FILE`")
	flags.StringVar(&r.outputDirectory, "output", "", "`DIR` for the certificates")
	flags.Uint64Var(&r.firstIndex, "from", 0, "first `INDEX` (default: the first retained entry)")
	flags.Uint64Var(&r.lastIndex, "to", 0, "last `INDEX` (default: the last archived entry)")
	flags.BoolVar(&r.ignoresUnconfirmedRedactions, "ignore-unconfirmed-redactions", false, "write evidence that at most f stores record as redacted")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("genesis"), command.MarkFlagRequired("output")))
	return command
}

func openStore(ctx context.Context, path string) (archive.Bucket, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return storage.NewObjectDirectory(vfs.Default, path), nil
	}
	config, err := node.ReadConfig(path)
	if err != nil {
		return nil, err
	}
	return config.OpenBucket(ctx, vfs.Default)
}

func (r *recoverCommand) recoverEntries(ctx context.Context, verifier *verify.Verifier, storePaths []string) error {
	if r.outputDirectory == "" {
		return console.NewUsageError("--output is empty")
	}
	var buckets []archive.Bucket
	for _, path := range storePaths {
		bucket, err := openStore(ctx, path)
		if err != nil {
			return err
		}
		buckets = append(buckets, bucket)
	}
	offline, err := offline.Open(verifier, buckets, func(index int, err error) {
		fmt.Fprintf(r.Stderr, "declog: warning: %s: %s\n", storePaths[index], console.EscapeText(err.Error()))
	})
	if err != nil {
		return err
	}
	archivedFirst, archivedEnd := offline.GetIndexRange()
	first := max(archivedFirst, r.firstIndex)
	rangeErr := offline.CheckStart(r.firstIndex)
	if r.lastIndex >= archivedEnd {
		rangeErr = errors.Join(rangeErr, offline.CheckEnd())
	}
	if first >= archivedEnd || first > r.lastIndex {
		return errors.Join(fmt.Errorf("no entry is selected: the archive has %d entries from index %d", archivedEnd-archivedFirst, archivedFirst), rangeErr)
	}
	end, bar := min(archivedEnd-1, r.lastIndex)+1, r.NewProgressBar("entries")
	source := &recovery.Source{Archive: offline, Verifier: verifier, IgnoresUnconfirmedRedactions: r.ignoresUnconfirmedRedactions}
	report, err := source.WriteCertificates(ctx, r.outputDirectory, first, end, func(index uint64) { bar.ShowCount(index-first, end-first) })
	if bar.Clear(); err == nil {
		err = r.printReport(report)
	}
	if err == nil && len(report.Failures) > 0 {
		err = fmt.Errorf("%d entries have no full certificate", len(report.Failures))
	}
	return errors.Join(err, rangeErr)
}

func (r *recoverCommand) printReport(report *recovery.Report) error {
	if r.JSONOutput {
		return console.WriteJSON(r.Stdout, report)
	}
	count := report.EndIndex - report.FirstIndex
	r.PrintText("%d of %d entries from index %d recovered and verified in full", count-uint64(len(report.Redacted)+len(report.Expired)+len(report.Failures)), count, report.FirstIndex)
	for _, index := range report.Redacted {
		r.PrintText("entry %d is redacted: its file is a receipt", index)
	}
	for _, index := range report.Expired {
		r.PrintText("entry %d has expired: retention has deleted its configuration or ballots", index)
	}
	for _, index := range report.MissingRationales {
		r.PrintText("entry %d lacks the text of a rationale", index)
	}
	for _, index := range slices.Sorted(maps.Keys(report.Failures)) {
		r.PrintText("entry %d failed: %s", index, console.EscapeText(report.Failures[index]))
	}
	return nil
}
