package readcmd

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/cli/console"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	maxAuditParallelism = 1024
	maxSampleCount      = 10_000_000
	auditSaveInterval   = time.Second
)

type auditCommand struct {
	*console.Application
	cluster               console.ClusterFlags
	firstIndex, lastIndex uint64
	sampleCount           uint64
	parallelism           int
	statePath             string
	receiptPaths          []string
}

func NewAuditCommand(app *console.Application) *cobra.Command {
	a := &auditCommand{Application: app}
	command := &cobra.Command{
		Use:   "audit --config C [--from N] [--to N] [--state FILE | --sample N] [--receipt FILE]...",
		Short: "Verify the full certificate of every entry in a range",
		Long: `Check that the entries form one gap-free log, and for each that its ballots' signatures, its evidence and every
justification verify from genesis. Exit 0 only if all do. With --state, a second run tries the failures again and continues.`,
		Example: "  declog audit --config D/client.toml --state audit.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return a.runAudit(command) },
	}
	a.cluster.AddFlags(command, console.DefaultDecisionTimeout)
	flags := command.Flags()
	flags.Uint64Var(&a.firstIndex, "from", 0, "first `INDEX` (default: the first retained entry)")
	flags.Uint64Var(&a.lastIndex, "to", 0, "last `INDEX` (default: the end of the log)")
	flags.IntVar(&a.parallelism, "parallel", 32, "`NUMBER` of certificates in flight; a batch of entries counts as 4")
	flags.StringArrayVar(&a.receiptPaths, "receipt", nil, "first check that the log continues the history of the saved certificate in `FILE`")
	flags.StringVar(&a.statePath, "state", "", "keep the progress in `FILE`, and resume from it")
	flags.Uint64Var(&a.sampleCount, "sample", 0, "verify only this `NUMBER` of random entries, and bound the fraction of the others that would fail")
	command.MarkFlagsMutuallyExclusive("state", "sample")
	return command
}

func (a *auditCommand) runAudit(command *cobra.Command) error {
	endIndex, hasEnd := uint64(math.MaxUint64), command.Flags().Changed("to")
	if hasEnd {
		if a.lastIndex < a.firstIndex || a.lastIndex == math.MaxUint64 {
			return console.NewUsageError("--to is %d, expected an index from --from, which is %d", a.lastIndex, a.firstIndex)
		}
		endIndex = a.lastIndex + 1
	}
	if a.parallelism < 1 || a.parallelism > maxAuditParallelism {
		return console.NewUsageError("--parallel is %d, expected 1 to %d", a.parallelism, maxAuditParallelism)
	}
	if command.Flags().Changed("sample") && (a.sampleCount < 1 || a.sampleCount > maxSampleCount) {
		return console.NewUsageError("--sample is %d, expected 1 to %d", a.sampleCount, maxSampleCount)
	}
	cluster, err := a.cluster.OpenClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, stopWatch := a.watchQuorum(command.Context(), cluster)
	defer stopWatch()
	for _, path := range a.receiptPaths {
		if err := a.checkReceipt(ctx, cluster, path); err != nil {
			return fmt.Errorf("--receipt %s: %w", path, err)
		}
	}
	var firstRetainedIndex uint64
	if !command.Flags().Changed("from") {
		firstRetainedIndex = a.SkipPrunedEntries(ctx, cluster, 0)
		a.firstIndex = firstRetainedIndex
	}
	if a.sampleCount > 0 {
		return a.auditSample(ctx, cluster, endIndex)
	}
	progress, err := a.loadProgress(cluster.GetLog().ID.String(), command.Flags().Changed("from"))
	if err != nil {
		return err
	}
	if isResumed := progress.NextIndex > progress.FirstIndex; isResumed && command.Flags().Changed("from") {
		firstRetainedIndex = a.SkipPrunedEntries(ctx, cluster, 0)
	}
	if err := a.sweepRange(ctx, cluster, progress, firstRetainedIndex, endIndex); err != nil {
		return fmt.Errorf("audit stopped at index %d: %w", progress.NextIndex, err)
	}
	if err := a.printProgress(progress); err != nil {
		return err
	}
	if !hasEnd {
		endIndex = 0
	}
	return checkAuditResult(progress, firstRetainedIndex, endIndex)
}

// watchQuorum reports a loss of the quorum at once. The returned context ends if that lasts for --timeout, which would otherwise pass for each entry.
func (a *auditCommand) watchQuorum(parent context.Context, cluster *client.Client) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	var group sync.WaitGroup
	group.Go(func() {
		cancel(audit.WatchQuorum(ctx, cluster, a.cluster.Timeout, func() { _ = a.PrintNote(audit.ErrNoQuorum.Error()) }))
	})
	return ctx, func() {
		cancel(nil)
		group.Wait()
	}
}

// checkAuditResult accepts an audit of no entry only at firstRetainedIndex, where a backup ends whose entries have all expired.
func checkAuditResult(progress *audit.Progress, firstRetainedIndex, minEndIndex uint64) error {
	switch {
	case len(progress.Failures) > 0:
		return fmt.Errorf("%d entries did not verify", len(progress.Failures))
	case progress.NextIndex < minEndIndex, progress.NextIndex == progress.FirstIndex && progress.FirstIndex != firstRetainedIndex:
		return fmt.Errorf("the log has no entry with index %d", progress.NextIndex)
	}
	return nil
}

func (a *auditCommand) checkReceipt(ctx context.Context, cluster *client.Client, path string) error {
	receipt, err := verify.ReadCertificateFile(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, a.cluster.Timeout)
	defer cancel()
	if err := cluster.CheckHistory(ctx, receipt); err != nil {
		return err
	}
	if !a.JSONOutput {
		a.PrintText("the log continues the %d entries that %s covers", receipt.GetCheckpoint().GetHeader().GetCheckpoint().GetLogSize(), console.EscapeText(path))
	}
	return nil
}

// auditSource prints a note if the end of the log may be stale.
type auditSource struct {
	*client.Client
	command *auditCommand
}

func (s auditSource) ReadLog(ctx context.Context, firstIndex uint64) iter.Seq2[*verify.Decision, error] {
	return s.ReadAvailableLog(ctx, firstIndex, s.command.cluster.Timeout/2, func() { _ = s.command.PrintNote(audit.StaleEndNotice) })
}

// estimateLogSize returns the greatest of minSize and the validators' unverified claims. It only scales a progress bar.
func estimateLogSize(ctx context.Context, cluster *client.Client, minSize uint64) uint64 {
	for _, status := range cluster.SurveyValidators(ctx).Statuses {
		minSize = max(minSize, status.GetLogSize())
	}
	return minSize
}

func (a *auditCommand) newSweep(cluster *client.Client, firstRetainedIndex, endIndex uint64, observe func(*audit.Progress) error) audit.Sweep {
	return audit.Sweep{
		Source: auditSource{cluster, a}, EndIndex: endIndex, FirstRetainedIndex: firstRetainedIndex, Parallelism: a.parallelism, Timeout: a.cluster.Timeout, Observe: observe,
		VerifyBatch:             cluster.NewBatchVerifier(audit.GetBatchTimeout(a.cluster.Timeout)).VerifyDecisions,
		FetchFirstRetainedIndex: func(ctx context.Context) uint64 { return cluster.SurveyValidators(ctx).GetFirstRetainedIndex() },
	}
}

func (a *auditCommand) auditSample(ctx context.Context, cluster *client.Client, endIndex uint64) error {
	sizeCtx, cancel := context.WithTimeout(ctx, a.cluster.Timeout)
	defer cancel()
	logSize, err := cluster.GetLogSize(sizeCtx)
	if err == nil && logSize < endIndex { // That size may be stale.
		tail := audit.LogRange{FirstIndex: logSize, Timeout: a.cluster.Timeout, OnStaleEnd: func() { _ = a.PrintNote(audit.StaleEndNotice) }}
		err = tail.ReadEntries(ctx, cluster, func(*verify.Decision) error {
			logSize++
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("read the size of the log: %w", err)
	} else if logSize <= a.firstIndex || logSize < endIndex && endIndex != math.MaxUint64 {
		return fmt.Errorf("the log has no entry with index %d", logSize)
	}
	endIndex = min(endIndex, logSize)
	bar, checkedCount := a.NewProgressBar("entries"), uint64(0)
	sample, err := a.newSweep(cluster, 0, endIndex, func(*audit.Progress) error {
		checkedCount++
		bar.ShowCount(checkedCount, min(a.sampleCount, endIndex-a.firstIndex))
		return nil
	}).RunSample(ctx, cluster.GetLog().ID.String(), a.firstIndex, a.sampleCount)
	if bar.Clear(); err != nil {
		return err
	}
	if a.JSONOutput {
		err = a.PrintJSON(sample)
	} else if a.printResults(&sample.Progress, sample.Count, "random entries"); len(sample.Failures) == 0 {
		a.PrintText("with %g%% confidence, at most %.3g%% of the %d entries would fail", 100*sample.Confidence, 100*sample.MaxFailingFraction, endIndex-a.firstIndex)
	}
	return errors.Join(err, checkAuditResult(&sample.Progress, 0, 0))
}

func (a *auditCommand) sweepRange(ctx context.Context, cluster *client.Client, progress *audit.Progress, firstRetainedIndex, endIndex uint64) error {
	logSize := estimateLogSize(ctx, cluster, progress.NextIndex)
	bar := a.NewProgressBar("entries")
	defer bar.Clear()
	total, resumedIndex, savedAt := max(min(logSize, endIndex), progress.NextIndex)-progress.NextIndex, progress.NextIndex, time.Time{}
	sweep := a.newSweep(cluster, firstRetainedIndex, endIndex, func(progress *audit.Progress) error {
		if bar.ShowCount(progress.NextIndex-resumedIndex, total); time.Since(savedAt) < auditSaveInterval {
			return nil
		}
		savedAt = time.Now()
		return progress.WriteFile(a.statePath)
	})
	return errors.Join(sweep.Run(ctx, progress), progress.WriteFile(a.statePath))
}

func (a *auditCommand) loadProgress(logID string, hasFirstIndex bool) (*audit.Progress, error) {
	progress, err := audit.OpenProgress(a.statePath, logID, a.firstIndex)
	if err != nil {
		return nil, fmt.Errorf("--state %w", err)
	} else if hasFirstIndex && progress.FirstIndex != a.firstIndex {
		return nil, console.NewUsageError("--from is %d, but the audit in %s began at %d", a.firstIndex, a.statePath, progress.FirstIndex)
	}
	return progress, nil
}

func (a *auditCommand) printProgress(progress *audit.Progress) error {
	if a.JSONOutput {
		return a.PrintJSON(progress)
	}
	a.printResults(progress, progress.NextIndex-progress.FirstIndex, "entries")
	return nil
}

func (a *auditCommand) printResults(progress *audit.Progress, count uint64, subject string) {
	a.PrintText("%d of %d %s from index %d verified in full, with %d signed ballots and %s of evidence",
		count-progress.ExpiredCount-uint64(len(progress.Failures)+len(progress.Redacted)), count, subject, progress.FirstIndex, progress.BallotCount, humanize.Bytes(progress.EvidenceBytes))
	for _, outcome := range slices.Sorted(maps.Keys(progress.Outcomes)) {
		a.PrintText("  %s: %d", console.EscapeText(outcome), progress.Outcomes[outcome])
	}
	if progress.ExpiredCount > 0 {
		a.PrintText("%d entries are not verified: retention deleted them before the audit reached them", progress.ExpiredCount)
	}
	for _, index := range progress.Redacted {
		a.PrintText("entry %d is redacted: its receipt and the redaction verify, but its justifications cannot be checked", index)
		if redactionIndex, isUnlisted := progress.Unlisted[index]; isUnlisted {
			a.PrintText("  validators can still read it, until you extend the redaction: declog redact %d", redactionIndex)
		}
	}
	for _, failure := range progress.Failures {
		a.PrintText("entry %d failed: %s", failure.Index, console.EscapeText(failure.Error))
	}
}
