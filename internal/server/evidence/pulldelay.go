package evidence

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// EstimateLinkDelay returns the time for which a bundle of packedSize may be in transit on links that are merely full.
// Ingresses pace large bundles to that delay. An earlier pull or hedge would send a second copy over the same link.
func EstimateLinkDelay(packedSize uint64, parameters *pb.Parameters) time.Duration {
	if packedSize < load.MinLargeBundleBytes {
		return 0
	}
	return load.GetTargetTransferDelay(parameters.GetEvidenceTimeoutMs())
}

// GetPullDelay returns the time that the fastest peer currently needs to answer a pull, or 0.
func (s *Service) GetPullDelay() time.Duration { return s.pulls.GetResponseTime() }
