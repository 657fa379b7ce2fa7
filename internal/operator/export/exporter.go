package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Exporter adds the entries of a range that Directory lacks. Exporters with disjoint ranges may share a directory.
type Exporter struct {
	Cluster   *client.Client
	Directory string
	Range     audit.LogRange
	// RequiresFirstEntry makes Run fail if the log ends before Range.
	RequiresFirstEntry bool
	// RequiresContinuity makes Run fail if Range begins after the end of an earlier part.
	RequiresContinuity bool
	// Parallelism bounds the manifests in flight.
	Parallelism int
	// PartInterval is the time from a part's first entry to its publication, and thus the work that a crash can discard.
	PartInterval time.Duration
	// ReportEntry is called with the index of each entry that has been added to a part.
	ReportEntry func(index uint64)
}

// Run publishes the entries that it has read, also if it fails or ctx ends.
func (e Exporter) Run(ctx context.Context) error {
	if err := durable.CreateDirectory(e.Directory, directoryPermissions); err != nil {
		return err
	}
	parts, err := listParts(e.Directory, 0, math.MaxUint64)
	if err == nil && e.RequiresContinuity {
		err = checkContinuity(parts, e.Range.FirstIndex)
	}
	if err == nil && len(parts) > 0 {
		err = parts[len(parts)-1].checkHistory(ctx, e.Cluster, e.Directory, e.Range.Timeout)
	}
	for _, p := range parts {
		if err == nil && p.overlapsRange(e.Range.FirstIndex, e.Range.GetEndIndex()) {
			err = cmp.Or(ctx.Err(), p.checkTables(e.Directory, e.Cluster.GetLog().ID.String()))
		}
	}
	for _, gap := range listGaps(e.Range, parts) {
		if err == nil {
			err = e.exportRange(ctx, gap)
		}
	}
	if err == nil && e.RequiresFirstEntry {
		return e.checkFirstEntry()
	}
	return err
}

// checkContinuity fails if the last of parts that begins at or before firstIndex, the first retained entry, ends before it.
func checkContinuity(parts []part, firstIndex uint64) error {
	endIndex := firstIndex
	for _, p := range parts {
		if p.firstIndex <= firstIndex {
			endIndex = p.endIndex
		}
	}
	if endIndex < firstIndex {
		return fmt.Errorf("retention has deleted the entries from index %d to %d before their export; add --from %d to continue with that gap", endIndex, firstIndex-1, firstIndex)
	}
	return nil
}

func (e Exporter) checkFirstEntry() error {
	parts, err := listParts(e.Directory, e.Range.FirstIndex, e.Range.FirstIndex+1)
	if err == nil && len(parts) == 0 {
		return fmt.Errorf("the log has no entry with index %d", e.Range.FirstIndex)
	}
	return err
}

// listGaps returns the ranges within whole that none of parts has.
func listGaps(whole audit.LogRange, parts []part) (gaps []audit.LogRange) {
	gap, endIndex := whole, whole.GetEndIndex()
	for _, p := range append(parts, part{endIndex, endIndex}) {
		if gapEndIndex := min(p.firstIndex, endIndex); gap.FirstIndex < gapEndIndex {
			if gap.Count = gapEndIndex - gap.FirstIndex; gapEndIndex == math.MaxUint64 {
				gap.Count = 0
			}
			gaps = append(gaps, gap)
		}
		gap.FirstIndex = max(gap.FirstIndex, p.endIndex)
	}
	return gaps
}

// pendingEntry is an entry whose manifest is being fetched.
type pendingEntry struct {
	done chan struct{}
	rows entryRows
	err  error
}

func (e Exporter) exportRange(parent context.Context, gap audit.LogRange) error {
	group, ctx := errgroup.WithContext(parent)
	manifests := e.Range.NewManifestBatcher(ctx, e.Cluster, e.Parallelism)
	pending := make(chan *pendingEntry, manifests.GetWindowSize()-1)
	group.Go(func() error {
		defer close(pending)
		return gap.ReadEntries(ctx, e.Cluster, func(decision *verify.Decision) error {
			entry := &pendingEntry{done: make(chan struct{})}
			select {
			case pending <- entry:
				getManifest := manifests.AddDecision(decision)
				go func() {
					defer close(entry.done)
					entry.rows, entry.err = fetchRows(ctx, decision, getManifest)
				}()
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	var writeErr error
	group.Go(func() error {
		for first := range pending {
			if writeErr = e.writePart(context.WithoutCancel(ctx), first, pending); writeErr != nil {
				break
			}
		}
		return writeErr
	})
	err := group.Wait()
	if writeErr != nil && !errors.Is(writeErr, context.Canceled) {
		return writeErr
	} else if gap.IsFollowed && parent.Err() != nil {
		return nil
	}
	return err
}

func fetchRows(ctx context.Context, decision *verify.Decision, getManifest func() (*pb.Manifest, error)) (entryRows, error) {
	switch manifest, err := getManifest(); {
	case decision.Entry.GetDecision() == nil:
		return buildRows(decision, nil, ""), nil
	case err == nil:
		return buildRows(decision, manifest, evidenceListed), nil
	case errors.Is(err, client.ErrRedacted):
		return buildRows(decision, nil, evidenceRedacted), nil
	case errors.Is(err, client.ErrUnverifiableRedaction):
		return buildRows(decision, nil, evidenceWithheld), nil
	case errors.Is(err, audit.ErrLostEvidence):
		return buildRows(decision, nil, evidenceLost), nil
	default:
		return entryRows{}, errors.Join(fmt.Errorf("read the manifest of entry %d: %w", decision.Index, err), ctx.Err())
	}
}

// writePart publishes entry and those that follow it, until PartInterval has passed, pending is closed or an entry has failed.
func (e Exporter) writePart(ctx context.Context, entry *pendingEntry, pending <-chan *pendingEntry) error {
	if <-entry.done; entry.err != nil {
		return entry.err
	}
	writer, err := createPart(e.Directory, entry.rows.decision.Index)
	if err != nil {
		return err
	}
	defer writer.discard()
	for deadline := time.After(e.PartInterval); entry != nil; {
		if <-entry.done; entry.err != nil {
			break
		}
		if err := writer.addEntry(entry.rows); err != nil {
			return err
		}
		e.ReportEntry(entry.rows.decision.Index)
		select {
		case entry = <-pending:
		case <-deadline:
			entry = nil
		}
	}
	if err := writer.publish(e.Cluster.GetLog().ID.String(), newSignFunc(ctx, e.Cluster)); err != nil || entry == nil {
		return err
	}
	return entry.err
}
