package signing_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// buildClaims returns valid claims on distinct messages, by keyCount keys in turn.
func buildClaims(claimCount, keyCount int) []signing.Claim {
	claims := make([]signing.Claim, claimCount)
	for index := range claims {
		seed := signing.Hash("seed", fmt.Append(nil, index%keyCount))
		key := signing.PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
		message := signing.Hash("message", fmt.Append(nil, index))
		claims[index] = signing.Claim{Key: claims[index%keyCount].Key, Message: message, Signature: key.Sign(message)}
		if index < keyCount {
			claims[index].Key = require.Value(signing.ParsePublicKey(key.GetPublicKey()))
		}
	}
	return claims
}

func BenchmarkVerify(b *testing.B) {
	for _, size := range []struct{ claimCount, keyCount int }{{1, 1}, {3, 3}, {16, 4}, {43, 43}, {64, 64}, {400, 150}} {
		b.Run(fmt.Sprintf("claims=%d/keys=%d", size.claimCount, size.keyCount), func(b *testing.B) {
			claims := buildClaims(size.claimCount, size.keyCount)
			b.ReportAllocs()
			for b.Loop() {
				if slices.Contains(signing.Ed25519Verifier{}.Verify(claims...), false) {
					b.Fatal("a valid claim was refused")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(claims)), "ns/claim")
		})
	}
}
