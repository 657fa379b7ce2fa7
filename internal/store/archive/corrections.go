package archive

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ListCorrectionIndexes returns the argument of SetCorrectionIndexes. It is safe for concurrent use.
func (s *Service) ListCorrectionIndexes() []uint64 { return *s.readers.CorrectionIndexes.Load() }

// SetTimeOriginMs publishes the result of Ledger.GetTimeOriginMs.
func (s *Service) SetTimeOriginMs(timeMs int64) { s.env.TimeOriginMs.Store(timeMs) }

// SetMisdatedKeys publishes the result of Ledger.GetMisdatedKeys. It must precede SetCorrectionIndexes.
func (s *Service) SetMisdatedKeys(keys *pb.MisdatedKeys) { s.misdatedKeys.Store(keys) }

// GetMisdatedKeys returns the argument of SetMisdatedKeys. It is safe for concurrent use.
func (s *Service) GetMisdatedKeys() *pb.MisdatedKeys { return s.misdatedKeys.Load() }

// MayHaveMisdatedEntry reports whether a correction lets an entry from firstIndex to below endIndex be dated at timeMs or later,
// whatever the date of the entry at endIndex. A correction before version 3 recorded no date, so it allows any. It is safe for concurrent use.
func (s *Service) MayHaveMisdatedEntry(firstIndex, endIndex uint64, timeMs int64) bool {
	indexes, keys := s.ListCorrectionIndexes(), s.GetMisdatedKeys()
	if keys != nil && timeMs > keys.GetMaxTimeMs() {
		indexes = indexes[:min(len(indexes), int(keys.GetUnrecordedCount()))]
	}
	return slices.ContainsFunc(indexes, func(index uint64) bool { return firstIndex < index && index <= endIndex })
}
