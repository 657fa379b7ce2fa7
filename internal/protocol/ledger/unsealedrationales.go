package ledger

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// rationaleBucket holds length-prefixed pb.RationaleBundle messages. Tens of thousands can be unsealed,
// so a snapshot must not encode and hash them again.
type rationaleBucket struct {
	bucket
	lastHeight uint64
}

// addUnsealed lists a bundle that the current block has made durable.
func (s *rationaleState) addUnsealed(durable *pb.RationaleBundle, hasBuckets bool) {
	s.ensureAuthor(durable.GetAuthor()).unsealedCount++
	if s.unsealed = append(s.unsealed, durable); hasBuckets {
		s.appendToBucket(durable)
	}
}

func (s *rationaleState) appendToBucket(durable *pb.RationaleBundle) {
	if len(s.buckets) == 0 || len(s.buckets[len(s.buckets)-1].data) >= bucketTargetBytes {
		s.buckets = append(s.buckets, &rationaleBucket{})
	}
	newest := s.buckets[len(s.buckets)-1]
	newest.data, newest.lastHeight = protowire.AppendBytes(newest.data, signing.Marshal(durable)), durable.GetHeight()
}

// moveToBuckets is called at the first block of version 6.
func (s *rationaleState) moveToBuckets() {
	s.sealedEndHeight = 0 // Snapshots of earlier versions omit it.
	for _, durable := range s.unsealed {
		s.appendToBucket(durable)
	}
}

// removeSealed drops the bundles that became durable below endHeight.
func (s *rationaleState) removeSealed(endHeight uint64) {
	for ; len(s.unsealed) > 0 && s.unsealed[0].GetHeight() < endHeight; s.unsealed = s.unsealed[1:] {
		s.authors[s.unsealed[0].GetAuthor()].unsealedCount--
		s.sealedEndHeight = s.unsealed[0].GetHeight() + 1
	}
	for len(s.buckets) > 0 && s.buckets[0].lastHeight < endHeight {
		s.buckets = s.buckets[1:]
	}
}

func (s *rationaleState) restoreBucket(source bucket) error {
	b := &rationaleBucket{bucket: source}
	for remaining := b.data; len(remaining) > 0; {
		encoded, size := protowire.ConsumeBytes(remaining)
		if size < 0 {
			return fmt.Errorf("rationale bucket at byte %d: %w", len(b.data)-len(remaining), protowire.ParseError(size))
		}
		durable := &pb.RationaleBundle{}
		if err := signing.Unmarshal(encoded, durable); err != nil {
			return fmt.Errorf("rationale bucket at byte %d: %w", len(b.data)-len(remaining), err)
		}
		if remaining, b.lastHeight = remaining[size:], durable.GetHeight(); b.lastHeight >= s.sealedEndHeight {
			s.addUnsealed(durable, false)
		}
	}
	s.buckets = append(s.buckets, b)
	return nil
}
