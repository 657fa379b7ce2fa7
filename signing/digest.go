// Package signing defines declog's canonical encoding, digests and domain-separated signatures.
package signing

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FormatVersion is the version field of each signed and stored message that has had only one format.
const FormatVersion = 1

// Digest is a SHA-256 value.
type Digest [sha256.Size]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// DecodeDigest converts the bytes field of a message.
func DecodeDigest(value []byte) (Digest, error) {
	if len(value) != sha256.Size {
		return Digest{}, fmt.Errorf("digest has %d bytes, expected %d", len(value), sha256.Size)
	}
	return Digest(value), nil
}

// ParseDigest parses 64 hexadecimal digits with an optional "sha256:" prefix.
func ParseDigest(text string) (Digest, error) {
	value, err := hex.DecodeString(strings.TrimPrefix(text, "sha256:"))
	if err != nil {
		return Digest{}, fmt.Errorf("digest %q is not hexadecimal: %w", text, err)
	}
	return DecodeDigest(value)
}

// Marshal returns the canonical encoding: fields in number order, default values omitted.
// The message must come from Unmarshal or have valid UTF-8 in its strings; otherwise Marshal panics.
func Marshal(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}

// Unmarshal decodes a message and discards unknown fields, which no digest may cover.
func Unmarshal(encoded []byte, message proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

// Hash returns SHA-256 of "declog/v1/", kind, a zero byte and each part behind its 64-bit big-endian length.
func Hash(kind string, parts ...[]byte) Digest { return hashPartLists(kind, parts) }

// hashPartLists is Hash of the concatenated lists. Concatenating them would move their parts to the heap.
func hashPartLists(kind string, lists ...[][]byte) Digest {
	hasher := sha256.New()
	var buffer [64]byte
	hasher.Write(append(append(append(buffer[:0], "declog/v1/"...), kind...), 0))
	for _, parts := range lists {
		for _, part := range parts {
			hasher.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(len(part))))
			hasher.Write(part)
		}
	}
	return Digest(hasher.Sum(buffer[:0]))
}

// HashGenesis returns the log ID.
func HashGenesis(genesis *pb.Genesis) Digest { return Hash("genesis", Marshal(genesis)) }

// HashPolicy returns the policy digest.
func HashPolicy(policy *pb.Policy) Digest { return Hash("policy", Marshal(policy)) }

// HashProfile returns the profile digest.
func HashProfile(profile *pb.Profile) Digest { return Hash("profile", Marshal(profile)) }

// HashManifest returns the manifest digest.
func HashManifest(manifest *pb.Manifest) Digest { return Hash("manifest", Marshal(manifest)) }

// HashChange returns the digest that identifies a change across proposals.
func HashChange(change *pb.Change) Digest { return HashEncodedChange(Marshal(change)) }

// HashEncodedChange is HashChange for the result of Marshal.
func HashEncodedChange(encoded []byte) Digest { return Hash("change", encoded) }

// HashProposal returns the proposal ID.
func HashProposal(proposal *pb.Proposal) Digest { return HashEncodedProposal(Marshal(proposal)) }

// HashEncodedProposal is HashProposal for the result of Marshal.
func HashEncodedProposal(encoded []byte) Digest { return Hash("proposal", encoded) }

// HashIdempotencyKey returns the digest of the proposal's client and idempotency key.
func HashIdempotencyKey(proposal *pb.Proposal) Digest {
	return Hash("idempotency-key", []byte(proposal.GetClient()), []byte(proposal.GetIdempotencyKey()))
}

// HashAttempt returns the attempt ID.
func HashAttempt(attempt *pb.Attempt) Digest { return HashEncodedAttempt(Marshal(attempt)) }

// HashEncodedAttempt returns the ID of the attempt with the given canonical encoding.
func HashEncodedAttempt(encoded []byte) Digest { return Hash("attempt", encoded) }

// HashPayload returns the payload digest of a block header.
func HashPayload(payload []byte) Digest { return Hash("payload", payload) }

// HashBlockHeader returns the block ID.
func HashBlockHeader(header *pb.BlockHeader) Digest { return Hash("block", Marshal(header)) }

// CompareDigests orders digests by their bytes.
func CompareDigests(left, right Digest) int { return bytes.Compare(left[:], right[:]) }
