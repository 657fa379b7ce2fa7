package signing_test

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// FuzzVerify requires that batch and single verification agree on any key and signature, or replicas could diverge.
func FuzzVerify(f *testing.F) {
	key, message := genesistest.DeriveKey("signer"), signing.Digest{1}
	f.Add(key.GetPublicKey(), key.Sign(message))
	f.Add(key.GetPublicKey(), make([]byte, signing.SignatureSize))
	validKey, err := signing.ParsePublicKey(key.GetPublicKey())
	require.NoError(f, err)
	valid := signing.Claim{Key: validKey, Message: message, Signature: key.Sign(message)}
	f.Fuzz(func(t *testing.T, publicKey, signature []byte) {
		parsed, err := signing.ParsePublicKey(publicKey)
		if err != nil {
			return
		}
		claim, verifier := signing.Claim{Key: parsed, Message: message, Signature: signature}, signing.Ed25519Verifier{}
		if results, expected := verifier.Verify(claim, valid), []bool{verifier.Verify(claim)[0], true}; !slices.Equal(results, expected) {
			t.Errorf("the batch gives %v, expected %v", results, expected)
		}
	})
}
