package ingress

import (
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxPendingDeadlines is the number of decision deadlines for which the ledger keeps a proposal in a backlog.
const maxPendingDeadlines = 10

// timeReversal is the latest time of an entry that precedes one of the first correctionCount corrections of ledger time.
type timeReversal struct {
	correctionCount int
	latestTimeMs    int64
}

// listUnrecordedCorrections returns the indexes of the corrections in blocks before version 3. Only the dates of entries show their extent.
func (in *Ingress) listUnrecordedCorrections() []uint64 {
	indexes := in.config.Archive.ListCorrectionIndexes()
	if keys := in.config.Archive.GetMisdatedKeys(); keys != nil {
		return indexes[:min(len(indexes), int(keys.GetUnrecordedCount()))]
	}
	return indexes
}

// findMisdatedKey reports whether the attempt's idempotency key was decided shortly before a correction, or was undecided at one.
func (in *Ingress) findMisdatedKey(attempt *pb.Attempt) (isMisdated, wasPending bool) {
	keys := in.config.Archive.GetMisdatedKeys()
	if keys == nil {
		return false, false
	}
	fingerprint := ledger.FingerprintKey(signing.HashIdempotencyKey(attempt.GetSignedProposal().GetProposal()))
	_, wasDecided := slices.BinarySearch(keys.GetDecided(), fingerprint)
	_, wasPending = slices.BinarySearch(keys.GetPending(), fingerprint)
	return wasDecided || wasPending, wasPending
}

// mayPrecedeCorrection reports whether an entry from before a correction, whose key findMisdatedKey lacks, may be dated at timeMs or later.
// The store forgets keys by the steady clock, so it can lack the key of such an entry however recent its date.
func (in *Ingress) mayPrecedeCorrection(timeMs int64) bool {
	if forgottenTimeMs := in.config.Archive.GetMisdatedKeys().GetForgottenTimeMs(); forgottenTimeMs != 0 && forgottenTimeMs >= timeMs {
		return true
	}
	count, known := len(in.listUnrecordedCorrections()), in.reversal.Load()
	return count > 0 && (known == nil || known.correctionCount < count || known.latestTimeMs >= timeMs)
}

// loadReversal reads the entries that mayPrecedeCorrection needs, once after each start and correction.
func (in *Ingress) loadReversal(reader *archive.Reader) error {
	indexes := in.listUnrecordedCorrections()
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

// mayBeBackdated reports whether the entry at index follows an unrecorded correction so closely that its proposal may have been
// pending during it. Its date can then precede its admission.
func (in *Ingress) mayBeBackdated(reader *archive.Reader, index uint64) (bool, error) {
	indexes := in.listUnrecordedCorrections()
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
