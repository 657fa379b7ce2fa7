package evidence

import (
	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

// DetachBundle is RecycleBundle, but leaves the memory to the garbage collector, so a reader may finish with it.
func (s *Service) DetachBundle(attemptID signing.Digest) (unpack func() (*bundle.Bundle, error)) {
	s.records[attemptID].contents.buffer = nil
	return s.RecycleBundle(attemptID)
}
