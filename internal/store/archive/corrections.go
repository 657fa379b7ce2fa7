package archive

// ListCorrectionIndexes returns the argument of SetCorrectionIndexes. It is safe for concurrent use.
func (s *Service) ListCorrectionIndexes() []uint64 { return *s.readers.correctionIndexes.Load() }
