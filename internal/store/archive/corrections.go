package archive

import (
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ListCorrectionIndexes returns the argument of SetCorrectionIndexes. It is safe for concurrent use.
func (s *Service) ListCorrectionIndexes() []uint64 { return *s.readers.correctionIndexes.Load() }

// SetTimeOriginMs publishes the result of Ledger.GetTimeOriginMs.
func (s *Service) SetTimeOriginMs(timeMs int64) { s.env.timeOriginMs.Store(timeMs) }

// SetMisdatedKeys publishes the result of Ledger.GetMisdatedKeys. It must precede SetCorrectionIndexes.
func (s *Service) SetMisdatedKeys(keys *pb.MisdatedKeys) { s.misdatedKeys.Store(keys) }

// GetMisdatedKeys returns the argument of SetMisdatedKeys. It is safe for concurrent use.
func (s *Service) GetMisdatedKeys() *pb.MisdatedKeys { return s.misdatedKeys.Load() }

// MayHaveMisdatedEntry reports whether a recorded correction lets an entry from firstIndex to below endIndex be dated at timeMs or later,
// whatever the date of the entry at endIndex. It is safe for concurrent use.
func (s *Service) MayHaveMisdatedEntry(firstIndex, endIndex uint64, timeMs int64) bool {
	return timeMs <= s.GetMisdatedKeys().GetMaxTimeMs() &&
		slices.ContainsFunc(s.ListCorrectionIndexes(), func(index uint64) bool { return firstIndex < index && index <= endIndex })
}
