package archive

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// ListCorrectionIndexes returns the argument of SetCorrectionIndexes. It is safe for concurrent use.
func (s *Service) ListCorrectionIndexes() []uint64 { return *s.readers.correctionIndexes.Load() }

// SetMisdatedKeys publishes the result of Ledger.GetMisdatedKeys. It must precede SetCorrectionIndexes.
func (s *Service) SetMisdatedKeys(keys *pb.MisdatedKeys) { s.misdatedKeys.Store(keys) }

// GetMisdatedKeys returns the argument of SetMisdatedKeys. It is safe for concurrent use.
func (s *Service) GetMisdatedKeys() *pb.MisdatedKeys { return s.misdatedKeys.Load() }
