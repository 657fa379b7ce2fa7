package bundle

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// HashContent returns an item's digest, and its secret: the SHA-256 of content and a zero byte. Both share one pass.
// The secret does not follow from the digest, because every extension of a SHA-256 digest begins with the byte 0x80.
func HashContent(content []byte) (digest, secret signing.Digest) {
	hasher := sha256.New()
	hasher.Write(content)
	hasher.Sum(digest[:0])
	hasher.Write([]byte{0})
	hasher.Sum(secret[:0])
	return digest, secret
}

// VerifyContent checks that content has the size and digest of item.
func VerifyContent(item *pb.Item, content []byte) error {
	_, err := OpenContent(item, content)
	return err
}

// OpenContent is VerifyContent, and also returns the secret of HashContent.
func OpenContent(item *pb.Item, content []byte) (secret signing.Digest, err error) {
	if uint64(len(content)) != item.GetSize() {
		return secret, fmt.Errorf("%w: item %q has %d bytes, expected %d", ErrWrongDigest, item.GetName(), len(content), item.GetSize())
	}
	digest, secret := HashContent(content)
	if !bytes.Equal(digest[:], item.GetDigest()) {
		return secret, fmt.Errorf("%w: item %q has digest sha256:%s, expected sha256:%x", ErrWrongDigest, item.GetName(), digest.String(), item.GetDigest())
	}
	return secret, nil
}
