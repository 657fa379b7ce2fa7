package consensus

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/signing"
)

// BenchmarkRound reports the CPU time of one round per replica, with 64 replicas. It includes the simulator and the checker.
func BenchmarkRound(b *testing.B) {
	const validatorCount = 64
	for _, scheme := range []string{"ed25519", "hash"} {
		b.Run(scheme, func(b *testing.B) {
			c := newCluster(b, validatorCount, 1)
			if scheme == "ed25519" {
				useEd25519(c)
			}
			c.startAll()
			c.requireProgress(time.Second)
			for b.Loop() {
				c.runFor(testBlockInterval)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*validatorCount), "us/replica-round")
		})
	}
}

func TestLeaderChangeWithEd25519(t *testing.T) {
	c := newCluster(t, 4, 1)
	useEd25519(c)
	c.startAll()
	c.requireProgress(time.Second)
	c.getFutureLeader(0).crash()
	c.requireProgress(time.Second)
}

func useEd25519(c *cluster) {
	c.committee.Verifier = signing.Ed25519Verifier{}
	for index, seed := range c.committee.Keys {
		privateKey := signing.PrivateKey(ed25519.NewKeyFromSeed(seed.Bytes))
		publicKey, err := signing.ParsePublicKey(privateKey.GetPublicKey())
		if err != nil {
			c.t.Fatal(err)
		}
		c.signers[index], c.committee.Keys[index] = privateKey, publicKey
	}
}
