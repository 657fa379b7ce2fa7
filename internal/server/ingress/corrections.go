package ingress

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

// maxPendingDeadlines is the number of decision deadlines for which the ledger keeps a proposal in a backlog.
const maxPendingDeadlines = 10

// timeReversal is the latest time of an entry that precedes one of the first correctionCount corrections of ledger time.
type timeReversal struct {
	correctionCount int
	latestTimeMs    int64
}

// mayPrecedeCorrection reports whether an entry from before a correction may be dated at timeMs or later.
// The store forgets keys by the steady clock, so it can lack the key of such an entry however recent its date.
func (in *Ingress) mayPrecedeCorrection(timeMs int64) bool {
	count, known := len(in.config.Archive.ListCorrectionIndexes()), in.reversal.Load()
	return count > 0 && (known == nil || known.correctionCount < count || known.latestTimeMs >= timeMs)
}

// loadReversal reads the entries that mayPrecedeCorrection needs, once after each start and correction.
func (in *Ingress) loadReversal(reader *archive.Reader) error {
	indexes := in.config.Archive.ListCorrectionIndexes()
	if known := in.reversal.Load(); known != nil && known.correctionCount == len(indexes) {
		return nil
	}
	loaded := &timeReversal{correctionCount: len(indexes)}
	for _, index := range indexes {
		if index > reader.GetFirstRetainedIndex() {
			entry, err := reader.GetEntry(index - 1)
			if err != nil {
				return err
			}
			loaded.latestTimeMs = max(loaded.latestTimeMs, entry.GetLedgerTimeMs())
		}
	}
	in.reversal.Store(loaded)
	return nil
}

// mayBeBackdated reports whether the entry at index follows a correction so closely that its proposal may have been
// pending during it. Its date can then precede its admission.
func (in *Ingress) mayBeBackdated(reader *archive.Reader, index uint64) (bool, error) {
	indexes := in.config.Archive.ListCorrectionIndexes()
	earlierCount, _ := slices.BinarySearch(indexes, index+1)
	if earlierCount == 0 || indexes[earlierCount-1] < reader.GetFirstRetainedIndex() {
		return false, nil
	}
	first, err := reader.GetEntry(indexes[earlierCount-1])
	if err != nil {
		return false, err
	}
	entry, err := reader.GetEntry(index)
	return entry.GetLedgerTimeMs()-first.GetLedgerTimeMs() <= maxPendingDeadlines*in.config.Log.Parameters.GetDecisionDeadlineMs(), err
}
