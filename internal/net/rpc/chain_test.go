package rpc

import (
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FuzzComputePrefixes builds the chain whose sizes have the given increments, and then corrupts it.
func FuzzComputePrefixes(f *testing.F) {
	f.Add([]byte{1}, uint16(0))
	f.Add([]byte{37, 1, 26, 64, 200, 3}, uint16(100))
	f.Add([]byte{5, 0, 2}, uint16(7))
	f.Add(slices.Repeat([]byte{1}, MaxChainLength+1), uint16(7))
	f.Fuzz(func(t *testing.T, increments []byte, corruptedOffset uint16) {
		increments = increments[:min(len(increments), MaxChainLength+1)]
		tree, chain := testonly.New(rfc6962.DefaultHasher), &pb.ConsistencyChain{}
		for _, increment := range increments {
			added := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(tree.Size())
			for index := range increment {
				tree.AppendData([]byte{index, increment})
				require.NoError(t, added.Append(tree.LeafHash(tree.Size()-1), nil))
			}
			chain.LogSizes, chain.Hashes = append(
				chain.LogSizes,
				tree.Size(),
			), append(
				chain.Hashes,
				slices.Concat(added.Hashes()...)...)
		}
		prefixes, err := ComputePrefixes(chain)
		if isValid := !slices.Contains(increments, 0) && len(increments) <= MaxChainLength; isValid != (err == nil) {
			t.Fatalf("error is %v, expected a valid chain: %t", err, isValid)
		}
		if len(prefixes) == 0 {
			return
		}
		for index, size := range chain.GetLogSizes() {
			if !prefixes[index].Matches(&pb.Checkpoint{LogSize: size, LogRoot: tree.HashAt(size)}) {
				t.Errorf("prefix %d is %v, expected the root of size %d", index, prefixes[index], size)
			}
		}
		offset := int(corruptedOffset) % len(chain.GetHashes())
		for _, hashes := range [][]byte{chain.GetHashes()[:offset], append(slices.Clone(chain.GetHashes()), 0)} {
			if _, err := ComputePrefixes(
				&pb.ConsistencyChain{LogSizes: chain.GetLogSizes(), Hashes: hashes},
			); err == nil {
				t.Errorf("%d bytes of hashes are accepted, expected %d", len(hashes), len(chain.GetHashes()))
			}
		}
		chain.Hashes[offset]++
		if last := len(prefixes) - 1; require.Value(ComputePrefixes(chain))[last] == prefixes[last] {
			t.Errorf("the last root does not depend on byte %d of the hashes", offset)
		}
	})
}
