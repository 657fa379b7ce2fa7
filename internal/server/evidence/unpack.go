package evidence

import (
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

// Unpack verifies the bytes that a shard root commits to against manifestDigest. It is safe for concurrent use.
func (s *Service) Unpack(packed, manifestDigest []byte) (*bundle.Bundle, error) {
	_, unpacked, err := s.codec.unpackStoredBundle(packed, manifestDigest)
	return unpacked.bundle, err
}

// GetContentSize returns the uncompressed size of the attempt's bundle, if this validator holds a verified copy.
func (s *Service) GetContentSize(attemptID signing.Digest) (size uint64, isHeld bool) {
	if r := s.records[attemptID]; r != nil && r.verified != nil {
		return r.verified.packed.contentSize, true
	}
	return 0, false
}

// RecycleBundle reuses the memory of the bundle that HandleBundle delivered. Nothing may read its contents afterwards.
// The attempt must not have been released. The result unpacks a new copy, and is safe for concurrent use.
func (s *Service) RecycleBundle(attemptID signing.Digest) (unpack func() (*bundle.Bundle, error)) {
	r := s.records[attemptID]
	recycleBuffer(r.contents.buffer)
	remaining := r.reservation
	remaining.size -= r.contents.heldBytes
	s.memory.replaceReservation(&r.reservation, remaining)
	verified := r.verified
	r.contents = contents{}
	return func() (*bundle.Bundle, error) {
		unpacked := verified.newContents()
		return unpacked.bundle, verified.decodeRemainingItems(&unpacked, &itemCache{}, bundle.OpenContent)
	}
}
