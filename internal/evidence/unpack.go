package evidence

import "github.com/pilgrim-cloud/declog/bundle"

// Unpack verifies the bytes that a shard root commits to against manifestDigest. It is safe for concurrent use.
func (s *Service) Unpack(packed, manifestDigest []byte) (*bundle.Bundle, error) {
	verified, err := s.codec.unpackStoredBundle(packed, manifestDigest)
	if err != nil {
		return nil, err
	}
	return verified.bundle, nil
}
