package bundle

import (
	"encoding/binary"
	"hash/fnv"
	"iter"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The first word of an encoded ItemFingerprint has 16 bits of KindHash, 46 bits of ContentHash and two flags.
// IssuedAtMs follows if the item is attested.
const (
	fingerprintWordBytes            = 8
	kindHashShift, contentHashShift = 48, 2
	contentHashMask                 = 1<<(kindHashShift-contentHashShift) - 1
	attestedFlag, boundFlag         = 1, 2

	// MaxFingerprintBytes bounds the result of EncodeFingerprints for a valid manifest.
	MaxFingerprintBytes = MaxItems * 2 * fingerprintWordBytes
)

// ItemFingerprint lets the ledger, which sees no evidence, recognize an item in another proposal. The hashes are short, because
// a collision gains nothing: a proposer who can choose an item's bytes could have withheld that item from the start.
type ItemFingerprint struct {
	KindHash    uint16
	ContentHash uint64
	IsAttested  bool
	// IsBound is set if the item is attested for the change's resource, or for no resource in particular.
	IsBound bool
	// IssuedAtMs is 0 unless the item is attested.
	IssuedAtMs int64
}

// HashKind returns the KindHash of an item of the given kind.
func HashKind(kind string) uint16 {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(kind)) // A hash never fails.
	return uint16(hash.Sum32())
}

// AppendEncoded appends the encoding that DecodeFingerprints reads.
func (f ItemFingerprint) AppendEncoded(encoded []byte) []byte {
	word := uint64(f.KindHash)<<kindHashShift | f.ContentHash<<contentHashShift
	if !f.IsAttested {
		return binary.BigEndian.AppendUint64(encoded, word)
	}
	if f.IsBound {
		word |= boundFlag
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, word|attestedFlag), uint64(f.IssuedAtMs))
}

// EncodeFingerprints returns Attempt.item_fingerprints for a valid manifest and the resource of its change.
func EncodeFingerprints(manifest *pb.Manifest, resource string) []byte {
	encoded := make([]byte, 0, 2*fingerprintWordBytes*len(manifest.GetItems()))
	for _, item := range manifest.GetItems() {
		attestation := item.GetAttestation()
		encoded = ItemFingerprint{
			KindHash: HashKind(item.GetKind()), ContentHash: binary.BigEndian.Uint64(item.GetDigest()) & contentHashMask,
			IsAttested: attestation != nil, IsBound: attestation.GetResource() == resource || attestation.GetResource() == "", IssuedAtMs: attestation.GetIssuedAtMs(),
		}.AppendEncoded(encoded)
	}
	return encoded
}

// DecodeFingerprints iterates over the fingerprints in manifest order. It ignores a truncated one.
func DecodeFingerprints(encoded []byte) iter.Seq[ItemFingerprint] {
	return func(yield func(ItemFingerprint) bool) {
		for offset := 0; offset+fingerprintWordBytes <= len(encoded); offset += fingerprintWordBytes {
			word := binary.BigEndian.Uint64(encoded[offset:])
			f := ItemFingerprint{KindHash: uint16(word >> kindHashShift), ContentHash: word >> contentHashShift & contentHashMask, IsAttested: word&attestedFlag != 0}
			if f.IsAttested {
				if offset += fingerprintWordBytes; offset+fingerprintWordBytes > len(encoded) {
					return
				}
				f.IsBound, f.IssuedAtMs = word&boundFlag != 0, int64(binary.BigEndian.Uint64(encoded[offset:]))
			}
			if !yield(f) {
				return
			}
		}
	}
}
