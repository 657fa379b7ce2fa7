package ballot

import (
	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// decodeCredit parses a canonical credit, or returns nil if encoded is nil.
func decodeCredit(encoded []byte) (credit *pb.Credit, _ error) {
	reader := wire.NewReader(encoded)
	if encoded != nil {
		credit = &pb.Credit{
			MaxPending: reader.ReadUint32(1), StorageDelayMs: reader.ReadUint32(2), Overloaded: reader.ReadBool(3),
			JudgeTimeMs: reader.ReadUint32(4),
		}
	}
	return credit, reader.Finish()
}
