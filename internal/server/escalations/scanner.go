package escalations

import (
	"context"
	"maps"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	entriesPerScan = 4096
	// scanPauseFactor limits the scanner to a quarter of the time, so that a rebuild does not compete with proposals.
	scanPauseFactor = 3
	// saveInterval bounds the entries that a validator scans after a crash.
	saveInterval     = 10 * time.Second
	scanRetryDelay   = time.Second
	scanPollInterval = 10 * time.Millisecond
)

// LogBounds describes the log at one moment.
type LogBounds struct {
	FirstRetainedIndex, LogSize uint64
	LedgerTimeMs                int64
}

// Log is the source of the entries that AppendEntry has skipped.
type Log interface {
	// GetLogBounds fails while the validator recovers.
	GetLogBounds() (LogBounds, error)
	// ReadEntries returns 1 to maxCount encoded entries.
	ReadEntries(ctx context.Context, firstIndex, maxCount uint64) ([][]byte, error)
}

// Run fills the gaps and saves the index until ctx ends.
func (x *Index) Run(ctx context.Context, log Log) {
	defer x.saveFile()
	for savedAt := time.Now(); ctx.Err() == nil; {
		bounds, err := log.GetLogBounds()
		if err == nil && time.Since(savedAt) >= saveInterval {
			x.pruneExpired(bounds)
			x.saveFile()
			savedAt = time.Now()
		}
		if startedAt := time.Now(); err == nil && x.scanNextRange(ctx, log, bounds) {
			clock.Sleep(ctx, scanPauseFactor*time.Since(startedAt))
			continue
		}
		select {
		case <-ctx.Done():
		case <-x.scanRequests:
		case <-time.After(clock.GetDelayToTick(scanRetryDelay)):
		}
	}
}

// WaitForScanner returns once the scanner has no work, or when ctx ends.
func (x *Index) WaitForScanner(ctx context.Context, bounds LogBounds) {
	for {
		if _, isFound := x.selectScanRange(bounds); !isFound || !clock.Sleep(ctx, scanPollInterval) {
			return
		}
	}
}

// selectScanRange returns the end of the last gap, unless the escalations in it would soon be evicted again.
func (x *Index) selectScanRange(bounds LogBounds) (selected indexRange, isFound bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.applyBounds(bounds)
	gap := x.getLastGap()
	if gap.end == 0 || len(x.open) > maxOpenCount/2 && gap.end <= x.open[0].Index {
		return indexRange{}, false
	}
	return indexRange{max(gap.first, gap.end-min(gap.end, entriesPerScan)), gap.end}, true
}

// scanNextRange reports whether it has shortened a gap.
func (x *Index) scanNextRange(ctx context.Context, log Log, bounds LogBounds) bool {
	selected, isFound := x.selectScanRange(bounds)
	if !isFound {
		return false
	}
	err := x.scanRange(ctx, log, bounds, selected)
	if err != nil {
		x.config.Logger.Debug("reading entries for the escalation index failed", "first_index", selected.first, "error", err)
	}
	return err == nil
}

func (x *Index) scanRange(ctx context.Context, log Log, bounds LogBounds, scanned indexRange) error {
	var entries []*pb.Entry
	for next := scanned.first; next < scanned.end; next = scanned.first + uint64(len(entries)) {
		page, err := log.ReadEntries(ctx, next, scanned.end-next)
		if err != nil {
			return err
		}
		for _, encoded := range page {
			entry := &pb.Entry{}
			if err := signing.Unmarshal(encoded, entry); err != nil {
				return err
			}
			entries = append(entries, entry)
		}
	}
	if isExpired(entries[0].GetLedgerTimeMs(), bounds.LedgerTimeMs) {
		scanned.first = 0
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, entry := range entries {
		x.addEntry(entry)
	}
	x.gaps = subtractRange(x.gaps, scanned)
	x.evictExcess()
	return nil
}

func subtractRange(ranges []indexRange, removed indexRange) (remaining []indexRange) {
	for _, whole := range ranges {
		for _, part := range []indexRange{{whole.first, min(whole.end, removed.first)}, {max(whole.first, removed.end), whole.end}} {
			if part.first < part.end {
				remaining = append(remaining, part)
			}
		}
	}
	return remaining
}

func (x *Index) pruneExpired(bounds LogBounds) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.applyBounds(bounds)
	x.open = removeExpired(x.open, bounds.LedgerTimeMs)
	maps.DeleteFunc(x.resolutionTimesMs, func(_ uint64, timeMs int64) bool { return isExpired(timeMs, bounds.LedgerTimeMs) })
}
