package ballot

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Whoever has a proposal's evidence can decrypt its rationales, without a role and after a redaction.
// So a validator signs only the digest of its inline ciphertexts, and clients get ballots without them.

const (
	ciphertextsField, ciphertextsDigestField protowire.Number = 18, 19
	// maxStrippingGrowthBytes is reached by a ciphertext of one byte.
	maxStrippingGrowthBytes = digestBytes - 1
)

// StripCiphertexts returns the ballot with rationale_ciphertexts_digest in place of rationale_ciphertexts.
// The signature remains valid, but only DecodeServed accepts the result. It may share the memory of signed.
func StripCiphertexts(signed *pb.SignedBallot) *pb.SignedBallot {
	return &pb.SignedBallot{
		Body: stripBody(signed.GetBody()), Signature: signed.GetSignature(), VotedBlockId: signed.GetVotedBlockId(),
	}
}

// stripBody returns body itself unless that has ciphertexts.
func stripBody(body []byte) []byte {
	for remaining := body; len(remaining) > 0; {
		field, wireType, size := protowire.ConsumeField(remaining)
		if size < 0 {
			break
		}
		if field == ciphertextsField && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(remaining)
			ciphertexts, _ := protowire.ConsumeBytes(remaining[tagSize:])
			digest := signing.Hash("rationale-ciphertexts", ciphertexts)
			tag := protowire.AppendTag(nil, ciphertextsDigestField, protowire.BytesType)
			replacement := protowire.AppendBytes(tag, digest[:])
			return slices.Concat(body[:len(body)-len(remaining)], replacement, remaining[size:])
		}
		remaining = remaining[size:]
	}
	return body
}
