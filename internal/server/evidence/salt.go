package evidence

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A salted bundle is an all-or-nothing transform of a packed one:
//
//	saltedVersion (1 byte) | contentSize (8) | AES-256-CTR(salt, sections of packedVersion) | salt XOR SHA-256(all previous bytes)
//
// The salt thus needs every data shard, even if the evidence is known. A plain field would be in the shard of one validator.
// Only shards have this form. Pushes, pulls and memory have the packed bundle beside its salt, so items stay cacheable.
const (
	saltedVersion = 3
	saltSize      = sha256.Size
)

func newRandomSalt() (salt [saltSize]byte) {
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never returns an error.
	return salt
}

func isSalted(data []byte) bool { return len(data) > 0 && data[0] == saltedVersion }

// CheckSalt fails unless salt is the one that signed names, or both are absent.
func CheckSalt(signed *pb.SignedProposal, salt []byte) error {
	const remedy = "send 32 secret bytes as salt and sign their digest as signed_proposal.salt_digest, " +
		"as `declog submit --print-request` does"
	switch digest := signed.GetSaltDigest(); {
	case len(digest) == 0 && len(salt) == 0:
	case len(digest) == 0:
		return errors.New("signed_proposal.salt_digest is missing; " + remedy)
	case len(salt) != saltSize:
		return fmt.Errorf("salt has %d bytes, expected %d; %s", len(salt), saltSize, remedy)
	case !bytes.Equal(signing.HashSalt(salt), digest):
		return fmt.Errorf("salt does not have signed_proposal.salt_digest %.32x; %s", digest, remedy)
	}
	return nil
}

// transformSections sets the version of data, and encrypts or decrypts its sections in place.
func transformSections(data []byte, version byte, salt []byte) {
	sections := data[packedHeaderSize:]
	cipher.NewCTR(mustCreate(aes.NewCipher(salt)), make([]byte, aes.BlockSize)).XORKeyStream(sections, sections)
	data[0] = version
}

// addSalt overwrites a packed bundle of packedVersion, and appends to it.
func addSalt(packed, salt []byte) []byte {
	transformSections(packed, saltedVersion, salt)
	maskedSalt := sha256.Sum256(packed)
	subtle.XORBytes(maskedSalt[:], maskedSalt[:], salt)
	return append(packed, maskedSalt[:]...)
}

// removeSalt is the inverse of addSalt, but does not modify salted.
func removeSalt(salted []byte) (packed, salt []byte, err error) {
	if len(salted) < packedHeaderSize+saltSize {
		return nil, nil, fmt.Errorf("salted bundle has %d bytes, expected at least %d", len(salted), packedHeaderSize+saltSize)
	}
	end := len(salted) - saltSize
	mask := sha256.Sum256(salted[:end])
	subtle.XORBytes(mask[:], mask[:], salted[end:])
	packed = bytes.Clone(salted[:end])
	transformSections(packed, packedVersion, mask[:])
	return packed, mask[:], nil
}

// unpackWithSalt is unpackBundle for untrusted data beside its salt, which may be empty.
func (c *codec) unpackWithSalt(data, salt, manifestDigest []byte) (*verifiedBundle, contents, error) {
	verified, unpacked, err := c.unpackBundle(data, manifestDigest)
	if err != nil || len(salt) == 0 {
		return verified, unpacked, err
	}
	if len(salt) != saltSize || verified.packed.version != packedVersion {
		return nil, contents{}, fmt.Errorf("bundle of version %d has a salt of %d bytes, expected version %d and %d bytes",
			verified.packed.version, len(salt), packedVersion, saltSize)
	}
	verified.salt = bytes.Clone(salt) // salt may share the memory of a whole message.
	unpacked.bundle.Salt = verified.salt
	return verified, unpacked, nil
}

// getStoredSize returns the length of the bytes that the shards encode.
func (v *verifiedBundle) getStoredSize() int { return v.packed.getSize() + len(v.salt) }

// encodeStored returns the bytes that the shards encode. It uses the memory of buffer if that has the capacity.
func (v *verifiedBundle) encodeStored(buffer []byte) []byte {
	stored := v.packed.appendEncoding(buffer[:0])
	if v.salt == nil {
		return stored
	}
	return addSalt(stored, v.salt)
}
