package evidence

import (
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/signing"
)

// Unpack verifies the bytes that a shard root commits to against manifestDigest. It is safe for concurrent use.
func (s *Service) Unpack(packed, manifestDigest []byte) (*bundle.Bundle, error) {
	_, unpacked, err := s.codec.unpackStoredBundle(packed, manifestDigest)
	return unpacked.bundle, err
}

func (s *Service) recordLargeBundle(r *record) {
	if r.held.contentSize >= load.MinLargeBundleBytes {
		s.largeBundleIDs = append(s.largeBundleIDs, r.id)
	}
}

// TakeLargeBundleIDs returns the attempts for which GetContentSize has begun to return at least
// load.MinLargeBundleBytes since the last call. It must be called regularly.
func (s *Service) TakeLargeBundleIDs() (attemptIDs []signing.Digest) {
	attemptIDs, s.largeBundleIDs = s.largeBundleIDs, nil
	return attemptIDs
}

// GetContentSize returns the uncompressed size of the attempt's bundle, if this validator holds a verified copy.
func (s *Service) GetContentSize(attemptID signing.Digest) (size uint64, isHeld bool) {
	if r := s.records[attemptID]; r != nil && r.held != nil {
		return r.held.contentSize, true
	}
	return 0, false
}
