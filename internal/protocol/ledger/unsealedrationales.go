package ledger

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// rationaleBucket holds length-prefixed pb.RationaleBundle messages. Tens of thousands can be unsealed,
// so a snapshot must not encode and hash them again.
type rationaleBucket struct {
	bucket
	lastHeight uint64
}

func (s *rationaleState) listUnsealed(durable *pb.RationaleBundle) {
	if s.unsealedCounts == nil {
		s.unsealedCounts = map[string]int{}
	}
	s.unsealedCounts[durable.GetAuthor()]++
	s.unsealed = append(s.unsealed, durable)
}

// appendToBucket uses the field numbers of rationale.proto.
func (s *rationaleState) appendToBucket(durable *pb.RationaleBundle) {
	if len(s.buckets) == 0 || len(s.buckets[len(s.buckets)-1].data) >= bucketTargetBytes {
		s.buckets = append(s.buckets, &rationaleBucket{})
	}
	newest := s.buckets[len(s.buckets)-1]
	w := wire.Writer{Encoded: append(newest.data, 0)} // EndMessage replaces that byte with the length.
	start := len(w.Encoded)
	w.WriteString(1, durable.GetAuthor())
	w.WriteUint64(2, durable.GetNumber())
	writeEncoding(&w, 3, durable.GetEncoding())
	if durable.GetHeights() != nil {
		w.Encoded = protowire.AppendBytes(protowire.AppendTag(w.Encoded, 4, protowire.BytesType),
			signing.Marshal(durable.GetHeights()))
	}
	w.WriteUint64(5, uint64(durable.GetCreatedAtMs()))
	w.WriteUint64(6, durable.GetEpoch())
	w.WriteUint64(7, durable.GetHeight())
	w.EndMessage(start)
	newest.data, newest.lastHeight = w.Encoded, durable.GetHeight()
}

// removeSealed drops the bundles that became durable below endHeight.
func (s *rationaleState) removeSealed(endHeight uint64) {
	for ; len(s.unsealed) > 0 && s.unsealed[0].GetHeight() < endHeight; s.unsealed = s.unsealed[1:] {
		s.unsealedCounts[s.unsealed[0].GetAuthor()]--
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
			s.listUnsealed(durable)
		}
	}
	s.buckets = append(s.buckets, b)
	return nil
}
