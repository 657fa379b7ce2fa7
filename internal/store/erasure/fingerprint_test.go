package erasure

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestFingerprintsOfACodewordAreACodeword(t *testing.T) {
	coder, seed := require.Value(NewCoder(7, 3)), [32]byte{1}
	for _, size := range []int{1, 48, 384, 385, 3073, 1_000_003} {
		data := make([]byte, size)
		require.Value(rand.NewChaCha8(seed).Read(data))
		_, shards := coder.Encode(data)
		rows := make([][]byte, len(shards))
		for index := range 3 {
			rows[index] = ComputeFingerprint(seed, shards[index].GetData())
		}
		require.NoError(t, coder.CompleteRows(rows))
		for index, shard := range shards {
			if actual := ComputeFingerprint(seed, shard.GetData()); len(actual) != FingerprintSize || !bytes.Equal(actual, rows[index]) {
				t.Errorf("shard %d of %d bytes has the fingerprint %x, expected %x", index, size, actual, rows[index])
			}
		}
	}
}

func TestFingerprintDependsOnEachByteAndTheSeed(t *testing.T) {
	const size = 1100
	isSeen := map[string]bool{string(make([]byte, FingerprintSize)): true}
	for offset := range size {
		row := make([]byte, size)
		row[offset] = 1
		for _, seed := range [][32]byte{{1}, {2}} {
			isSeen[string(ComputeFingerprint(seed, row))] = true
		}
	}
	if len(isSeen) != 2*size+1 {
		t.Errorf("%d fingerprints are distinct, expected %d", len(isSeen), 2*size+1)
	}
}

func BenchmarkComputeFingerprint(b *testing.B) {
	row := bytes.Repeat([]byte{1}, 16<<20)
	b.SetBytes(int64(len(row)))
	for b.Loop() {
		ComputeFingerprint([32]byte{}, row)
	}
}
