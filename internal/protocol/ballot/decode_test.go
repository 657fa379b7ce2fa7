package ballot

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// fillMessage sets every field, so that a field that is added to the schema but not to the decoder fails a test.
func fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.IsList() && field.Kind() == protoreflect.BytesKind:
			message.Mutable(field).List().Append(protoreflect.ValueOfBytes([]byte(field.Name())))
		case field.IsList():
			fillMessage(message.Mutable(field).List().AppendMutable().Message())
		case field.Message() != nil:
			fillMessage(message.Mutable(field).Message())
		default:
			message.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.Uint32Kind: uint32(signing.FormatVersion), protoreflect.Uint64Kind: uint64(300 + index), protoreflect.Int64Kind: int64(-index),
				protoreflect.StringKind: string(field.Name()), protoreflect.BytesKind: []byte(field.Name()), protoreflect.BoolKind: true,
			}[field.Kind()]))
		}
	}
}

// FuzzDecode requires that Decode accepts exactly the canonical encodings, and agrees with the protobuf library on them.
func FuzzDecode(f *testing.F) {
	complete := &pb.Ballot{}
	fillMessage(complete.ProtoReflect())
	f.Add(signing.Marshal(complete))
	complete.RationaleCiphertextsDigest = nil
	body := signing.Marshal(complete)
	f.Add(body)
	for index := range body {
		f.Add(body[:index])
		for _, value := range []byte{0, 0x80, body[index] + 8} {
			f.Add(bytes.Join([][]byte{body[:index], body[index+1:]}, []byte{value}))
		}
	}
	f.Add([]byte{0x08, 0x81, 0x00})
	f.Add(signing.Marshal(&pb.Ballot{Version: signing.FormatVersion, Attempts: []*pb.Attempt{{SignedProposal: &pb.SignedProposal{}}}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		expected := &pb.Ballot{}
		isValid := signing.Unmarshal(body, expected) == nil && bytes.Equal(signing.Marshal(expected), body) &&
			expected.GetVersion() == signing.FormatVersion && len(body) <= MaxBytes &&
			len(expected.GetAttempts()) <= 1+len(body)/bytesPerAttempt &&
			len(expected.GetRationaleCiphertexts()) <= MaxInlineRationaleBytes &&
			len(expected.GetRationaleCiphertextsDigest()) == 0
		decoded, attemptBytes, err := DecodeWithBytes(&pb.SignedBallot{Body: body, Signature: make([]byte, signing.SignatureSize)}, nil)
		if isValid != (err == nil) || isValid && !proto.Equal(decoded, expected) {
			t.Fatalf("decoded {%v} with error %v, expected {%v} with validity %t", decoded, err, expected, isValid)
		}
		for index, parts := range attemptBytes {
			attempt := expected.GetAttempts()[index]
			proposal := attempt.GetSignedProposal().GetProposal()
			if !bytes.Equal(parts.Attempt, signing.Marshal(attempt)) || !bytes.Equal(parts.SignedProposal, signing.Marshal(attempt.GetSignedProposal())) ||
				!bytes.Equal(parts.Proposal, signing.Marshal(proposal)) || !bytes.Equal(parts.Change, signing.Marshal(proposal.GetChange())) {
				t.Fatalf("attempt {%v} has the encodings %x", attempt, parts)
			}
		}
	})
}
