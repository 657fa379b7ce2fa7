package evidence

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/bundle"
)

// A salted bundle is an all-or-nothing transform of a packed one:
//
//	saltedVersion (1 byte) | contentSize (8) | AES-256-CTR(salt, sections of packedVersion) | salt XOR SHA-256(all previous bytes)
//
// The salt thus needs every data shard, even if the evidence is known. A plain field would be in the shard of one validator.
const (
	saltedVersion = 3
	saltSize      = sha256.Size
)

func newRandomSalt() (salt [saltSize]byte) {
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never returns an error.
	return salt
}

func isSalted(data []byte) bool { return len(data) > 0 && data[0] == saltedVersion }

// transformSections returns a copy of data with another version, whose sections are encrypted or decrypted.
func transformSections(data []byte, version byte, salt []byte) []byte {
	transformed := make([]byte, len(data), len(data)+saltSize)
	copy(transformed, data[:packedHeaderSize])
	transformed[0] = version
	cipher.NewCTR(mustCreate(aes.NewCipher(salt)), make([]byte, aes.BlockSize)).XORKeyStream(transformed[packedHeaderSize:], data[packedHeaderSize:])
	return transformed
}

// addSalt takes a packed bundle of packedVersion.
func addSalt(packed, salt []byte) []byte {
	salted := transformSections(packed, saltedVersion, salt)
	maskedSalt := sha256.Sum256(salted)
	subtle.XORBytes(maskedSalt[:], maskedSalt[:], salt)
	return append(salted, maskedSalt[:]...)
}

// removeSalt is the inverse of addSalt.
func removeSalt(salted []byte) (packed, salt []byte, err error) {
	if len(salted) < packedHeaderSize+saltSize {
		return nil, nil, fmt.Errorf("salted bundle has %d bytes, expected at least %d", len(salted), packedHeaderSize+saltSize)
	}
	end := len(salted) - saltSize
	mask := sha256.Sum256(salted[:end])
	subtle.XORBytes(mask[:], mask[:], salted[end:])
	return transformSections(salted[:end], packedVersion, mask[:]), mask[:], nil
}

// unpackSaltedBundle is unpackBundle for data of saltedVersion, which may omit no item.
func (c *codec) unpackSaltedBundle(data, manifestDigest []byte) (*verifiedBundle, contents, error) {
	packed, salt, err := removeSalt(data)
	if err != nil {
		return nil, contents{}, err
	}
	verified, unpacked, err := c.unpackStoredBundle(packed, manifestDigest)
	if err != nil {
		return nil, contents{}, err
	}
	if !bundle.NeedsSalt(verified.manifest) {
		return nil, contents{}, errors.New("salted bundle has an attestation or no item")
	}
	verified.setSaltedBytes(data)
	unpacked.bundle.Salt = salt
	return verified, unpacked, nil
}

func (v *verifiedBundle) setSaltedBytes(salted []byte) {
	v.complete = salted
	v.heldBytes += uint64(len(salted))
}
