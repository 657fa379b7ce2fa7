package evidence

import (
	"bytes"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestSaltNeedsEveryByteOfItsBundle(t *testing.T) {
	original := require.Value(bundle.New([]bundle.Item{{Name: "note.txt", Kind: "note", Content: []byte("the PIN is 1234")}}))
	verified, _ := (&codec{cache: &itemCache{}}).packBundle(original)
	salt, digest := newRandomSalt(), original.GetDigest()
	salted := addSalt(verified.complete, salt[:])
	if unpacked := require.Value(UnpackBundle(salted, digest[:], 1024)); !bytes.Equal(unpacked.Salt, salt[:]) || bytes.Contains(salted, salt[:8]) {
		t.Fatalf("the bundle %x has the salt %x, expected %x in masked form", salted, unpacked.Salt, salt)
	}
	for offset := range salted {
		changed := bytes.Clone(salted)
		changed[offset] ^= 1
		if _, guessed, _ := removeSalt(changed); bytes.Equal(guessed, salt[:]) {
			t.Errorf("the salt does not depend on byte %d", offset)
		}
		if _, err := UnpackBundle(salted[:offset], digest[:], 1024); err == nil {
			t.Errorf("the first %d of %d bytes are accepted", offset, len(salted))
		}
	}
}
