package erasure

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newTestCoder(t testing.TB, shardCount int) *Coder {
	t.Helper()
	coder, err := NewCoder(shardCount, (shardCount-1)/3+1)
	require.NoError(t, err)
	return coder
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func sampleShards(random *rand.Rand, shards []*pb.Shard, count int) []*pb.Shard {
	var sample []*pb.Shard
	for _, index := range random.Perm(len(shards))[:count] {
		sample = append(sample, shards[index])
	}
	return sample
}

func TestNewCoderRefusesInvalidCounts(t *testing.T) {
	for _, counts := range [][2]int{{0, 0}, {4, 0}, {4, 5}, {257, 86}} {
		if _, err := NewCoder(counts[0], counts[1]); err == nil {
			t.Errorf("NewCoder(%d, %d) succeeded", counts[0], counts[1])
		}
	}
}

func TestRoundTripAtEveryCommitteeSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for shardCount := 1; shardCount <= 256; shardCount++ {
		coder := newTestCoder(t, shardCount)
		for _, size := range []int{random.IntN(100), random.IntN(20_000)} {
			data := generateData(size)
			encoding, shards := coder.Encode(data)
			index := random.IntN(shardCount)
			if err := coder.VerifyShard(encoding, shards[index], index); err != nil {
				t.Fatalf("%d shards, %d bytes: %v", shardCount, size, err)
			}
			decoded, shard, err := coder.Decode(encoding, sampleShards(random, shards, coder.GetDataShardCount()), index)
			if err != nil || !bytes.Equal(decoded, data) || !proto.Equal(shard, shards[index]) {
				t.Fatalf("%d shards, %d bytes: decoding differs from the input, error %v", shardCount, size, err)
			}
		}
	}
}

func TestDecodeNeedsEnoughShards(t *testing.T) {
	coder := newTestCoder(t, 7)
	encoding, shards := coder.Encode(generateData(100))
	if _, _, err := coder.Decode(encoding, shards[:2], 0); err == nil || errors.Is(err, ErrRootMismatch) {
		t.Fatalf("error is %v, expected one that does not report a root mismatch", err)
	}
}

func TestProofsFollowRFC6962(t *testing.T) {
	for _, shardCount := range []int{1, 2, 3, 5, 6, 7, 11, 64, 100, 256} {
		encoding, shards := newTestCoder(t, shardCount).Encode(generateData(1000))
		for index, shard := range shards {
			leaf := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64([]byte{1}, 1000), uint16(index))
			leafHash := rfc6962.DefaultHasher.HashLeaf(append(leaf, shard.GetData()...))
			hashes := slices.Collect(slices.Chunk(shard.GetProof(), 32))
			err := proof.VerifyInclusion(rfc6962.DefaultHasher, uint64(index), uint64(shardCount), leafHash, hashes, encoding.GetShardRoot())
			if err != nil {
				t.Fatalf("shard %d of %d: %v", index, shardCount, err)
			}
		}
	}
}

// Stored shards become unreadable if a library update changes the coding matrix.
func TestEncodingIsPinned(t *testing.T) {
	encoding, _ := newTestCoder(t, 64).Encode(bytes.Repeat([]byte("declog evidence"), 300))
	const expected = "903e2b1feb1b0cce395141004a545a198236fe98104d2a0e8f6c9a30612b2a50"
	if actual := fmt.Sprintf("%x", encoding.GetShardRoot()); actual != expected {
		t.Fatalf("root is %s, expected %s", actual, expected)
	}
}

func TestVerifyShardRefusesAlterations(t *testing.T) {
	coder := newTestCoder(t, 7)
	encoding, shards := coder.Encode(make([]byte, 299)) // All shards have equal data.
	for name, alter := range map[string]func(*pb.Encoding, *pb.Shard){
		"other shard":         func(_ *pb.Encoding, s *pb.Shard) { proto.Merge(s, shards[3]) },
		"relabelled shard":    func(_ *pb.Encoding, s *pb.Shard) { s.Proof = shards[3].GetProof() },
		"flipped data":        func(_ *pb.Encoding, s *pb.Shard) { s.Data[5] ^= 1 },
		"short data":          func(_ *pb.Encoding, s *pb.Shard) { s.Data = s.Data[1:] },
		"flipped proof":       func(_ *pb.Encoding, s *pb.Shard) { s.Proof[40] ^= 1 },
		"short proof":         func(_ *pb.Encoding, s *pb.Shard) { s.Proof = s.Proof[:len(s.Proof)-1] },
		"long proof":          func(_ *pb.Encoding, s *pb.Shard) { s.Proof = append(s.Proof, 0) },
		"other root in shard": func(_ *pb.Encoding, s *pb.Shard) { s.ShardRoot[0] ^= 1 },
		"empty roots":         func(e *pb.Encoding, s *pb.Shard) { e.ShardRoot, s.ShardRoot = nil, nil },
		"size in the padding": func(e *pb.Encoding, _ *pb.Shard) { e.PackedSize++ },
	} {
		alteredEncoding, alteredShard := proto.CloneOf(encoding), proto.CloneOf(shards[2])
		alter(alteredEncoding, alteredShard)
		if coder.VerifyShard(alteredEncoding, alteredShard, 2) == nil {
			t.Errorf("%s: shard was accepted", name)
		}
	}
}

func listSubsets(shards []*pb.Shard, count int) (subsets [][]*pb.Shard) {
	if len(shards) > 10 {
		random := rand.New(rand.NewPCG(2, 2))
		for range 100 {
			subsets = append(subsets, sampleShards(random, shards, count))
		}
		return subsets
	}
	for mask := range uint(1) << len(shards) {
		if bits.OnesCount(mask) == count {
			subsets = append(subsets, slices.DeleteFunc(slices.Clone(shards), func(s *pb.Shard) bool { return mask>>slices.Index(shards, s)&1 == 0 }))
		}
	}
	return subsets
}

func TestEverySubsetRefusesInconsistentShards(t *testing.T) {
	for _, shardCount := range []int{4, 7, 10, 64} {
		coder := newTestCoder(t, shardCount)
		dataSize := 50 * coder.GetDataShardCount()
		for name, commit := range map[string]func([]*pb.Shard) *pb.Encoding{
			"wrong parity": func(shards []*pb.Shard) *pb.Encoding {
				shards[shardCount-1].Data[0] ^= 1
				return CommitShards(uint64(dataSize), shards)
			},
			"non-zero padding": func(shards []*pb.Shard) *pb.Encoding { return CommitShards(uint64(dataSize-1), shards) },
			"odd width": func(shards []*pb.Shard) *pb.Encoding {
				shards[1].Data = shards[1].Data[:49]
				return CommitShards(uint64(dataSize), shards)
			},
		} {
			_, shards := coder.Encode(append(generateData(dataSize-1), 0xff))
			encoding := commit(shards)
			shards = slices.DeleteFunc(shards, func(s *pb.Shard) bool { return coder.VerifyShard(encoding, s, int(s.GetIndex())) != nil })
			if len(shards) < shardCount-1 {
				t.Fatalf("%s: only %d of %d shards verify", name, len(shards), shardCount)
			}
			for _, subset := range listSubsets(shards, coder.GetDataShardCount()) {
				if _, _, err := coder.Decode(encoding, subset, 0); !errors.Is(err, ErrRootMismatch) {
					t.Fatalf("%s, %d shards: error is %v, expected ErrRootMismatch", name, shardCount, err)
				}
			}
		}
	}
}

func FuzzVerifyShard(f *testing.F) {
	coder := newTestCoder(f, 7)
	encoding, shards := coder.Encode(generateData(100))
	f.Add(uint64(100), 3, shards[3].GetData(), shards[3].GetProof())
	f.Add(uint64(1<<64-1), -1, []byte{}, []byte{1})
	f.Fuzz(func(t *testing.T, size uint64, index int, data, hashes []byte) {
		shard := &pb.Shard{ShardRoot: encoding.GetShardRoot(), Index: uint32(index), Data: data, Proof: hashes}
		err := coder.VerifyShard(&pb.Encoding{ShardRoot: encoding.GetShardRoot(), PackedSize: size}, shard, index)
		if err == nil && (size != 100 || !proto.Equal(shard, shards[index])) {
			t.Fatalf("forged shard %v was accepted for %d bytes", shard, size)
		}
	})
}

func BenchmarkCoder(b *testing.B) {
	coder := newTestCoder(b, 64)
	for _, size := range []int{14_000, 50_000} {
		data := generateData(size)
		encoding, shards := coder.Encode(data)
		for _, operation := range []struct {
			name string
			run  func() error
		}{
			{"verify", func() error { return coder.VerifyShard(encoding, shards[5], 5) }},
			{"derive", func() error { _, err := coder.DeriveShard(encoding, data, 5); return err }},
			{"decode", func() error { _, _, err := coder.Decode(encoding, shards[42:], 5); return err }},
		} {
			b.Run(fmt.Sprintf("%s/%d", operation.name, size), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					require.NoError(b, operation.run())
				}
			})
		}
	}
}
