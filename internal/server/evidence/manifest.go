package evidence

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// decodeManifest accepts only the canonical encoding, so that re-encoding the result gives the same digest.
// The result shares the memory of encoded. The numbers are the field numbers of proposal.proto.
func decodeManifest(encoded []byte) (*pb.Manifest, error) {
	reader := wire.NewReader(encoded)
	manifest := &pb.Manifest{Version: reader.ReadUint32(1)}
	itemCount := reader.CountMessages(2)
	if itemCount > bundle.MaxItems {
		return nil, fmt.Errorf("%w: %d items, the limit is %d", bundle.ErrTooLarge, itemCount, bundle.MaxItems)
	}
	items := make([]pb.Item, itemCount)
	manifest.Items = make([]*pb.Item, itemCount)
	for index := range items {
		manifest.Items[index] = &items[index]
		if err := decodeItem(reader.ReadMessage(2), &items[index]); err != nil {
			return nil, fmt.Errorf("item %d: %w", index+1, err)
		}
	}
	return manifest, reader.Finish()
}

func decodeItem(encoded []byte, item *pb.Item) error {
	reader := wire.NewReader(encoded)
	item.Name, item.Kind, item.Digest, item.Size = reader.ReadString(1), reader.ReadString(2), reader.ReadBytes(3), reader.ReadUint64(4)
	if encodedAttestation := reader.ReadMessage(5); encodedAttestation != nil {
		fields := wire.NewReader(encodedAttestation)
		item.Attestation = &pb.Attestation{
			Attestor: fields.ReadString(1), Resource: fields.ReadString(2), IssuedAtMs: int64(fields.ReadUint64(3)), Signature: fields.ReadBytes(4),
		}
		for range min(fields.CountMessages(5), bundle.MaxDependencies) { // Finish refuses any further dependency, and an empty one.
			item.Attestation.DependsOn = append(item.Attestation.DependsOn, fields.ReadString(5))
		}
		item.Attestation.DescribesResult, item.Attestation.SingleUse = fields.ReadBool(6), fields.ReadBool(7)
		if err := fields.Finish(); err != nil {
			return fmt.Errorf("attestation: %w", err)
		}
	}
	return reader.Finish()
}
