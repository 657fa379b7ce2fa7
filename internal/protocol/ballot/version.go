package ballot

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/internal/protocol/schema"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var getBodyType = sync.OnceValue(func() *schema.Type {
	return schema.GetType((*pb.Ballot)(nil).ProtoReflect().Descriptor())
})

// CheckFields and Decode together refuse a ballot with a field that the protocol version lacks. Decode reads all fields
// that the release knows, so its input must have passed CheckFields, as the results of DecodePayload and Verify have.
func CheckFields(version uint32, signed *pb.SignedBallot) error {
	if version >= signing.ProtocolVersion { // No known field is later, and Decode refuses the unknown ones.
		return nil
	}
	return getBodyType().Check(version, signed.GetBody())
}

// trimLaterFields returns body up to the first field whose number is above all that this release knows.
func trimLaterFields(body []byte) []byte {
	for remaining := body; len(remaining) > 0; {
		number, _, size := protowire.ConsumeField(remaining)
		if size < 0 {
			break
		}
		if number > getBodyType().GetMaxFieldNumber() {
			return body[:len(body)-len(remaining)]
		}
		remaining = remaining[size:]
	}
	return body
}

// GetMaxVersion returns the value of Ballot.max_version in an epoch of the committee.
func GetMaxVersion(committee *signing.Committee) uint32 {
	if committee.GetVersion() == signing.ProtocolVersion {
		return 0
	}
	return signing.ProtocolVersion
}
