package verify

import (
	"fmt"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func buildLeaves(count uint64) (leaves [][]byte) {
	for index := range count {
		leaves = append(leaves, signing.Marshal(&pb.Entry{Version: signing.FormatVersion, Index: index}))
	}
	return leaves
}

func hashLeaves(leaves [][]byte) []byte {
	tree := testonly.New(rfc6962.DefaultHasher)
	tree.AppendData(leaves...)
	return tree.Hash()
}

func buildEntryRange(leaves [][]byte, first, end uint64) *pb.EntryRange {
	hashRange := func(begin, end uint64) (hashes [][]byte) {
		for _, node := range compact.RangeNodes(begin, end, nil) {
			begin, end := node.Coverage()
			hashes = append(hashes, hashLeaves(leaves[begin:end]))
		}
		return hashes
	}
	return &pb.EntryRange{
		FirstIndex: first, Entries: slices.Clone(leaves[first:end]), LeftHashes: hashRange(0, first), RightHashes: hashRange(end, uint64(len(leaves))),
	}
}

func TestAlteredEntryRangeFails(t *testing.T) {
	require.SkipIfShort(t)
	for size := uint64(1); size <= 20; size++ {
		leaves := buildLeaves(size)
		root := hashLeaves(leaves)
		for first := range size {
			for end := first + 1; end <= size; end++ {
				entries := buildEntryRange(leaves, first, end)
				require.NoError(t, VerifyEntryRange(entries, size, root))
				require.ErrorContains(t, VerifyEntryRange(entries, size, nil), "not included")
				mutateFields(fmt.Sprintf("entries %d to %d of %d", first, end, size), entries.ProtoReflect(), func(path string) {
					if VerifyEntryRange(entries, size, root) == nil {
						t.Fatalf("%s: verification succeeded", path)
					}
				})
			}
		}
	}
}

func TestAlteredInclusionProofFails(t *testing.T) {
	require.SkipIfShort(t)
	tree := testonly.New(rfc6962.DefaultHasher)
	for _, leaf := range buildLeaves(300) {
		tree.AppendData(leaf)
		size := tree.Size()
		// Every index of the small trees, and a stride that varies with the size in the others.
		for index := size % (1 + size/16); index < size; index += 1 + size/16 {
			proof, err := tree.InclusionProof(index, size)
			require.NoError(t, err)
			checkpoint := &pb.QuorumCertificate{Header: &pb.BlockHeader{Checkpoint: &pb.Checkpoint{LogSize: size, LogRoot: tree.Hash()}}}
			certificate := &pb.Certificate{Entry: &pb.Entry{Version: signing.FormatVersion, Index: index}, InclusionProof: proof, Checkpoint: checkpoint}
			require.NoError(t, verifyInclusion(certificate))
			check := func(path string) {
				if verifyInclusion(certificate) == nil {
					t.Fatalf("entry %d of %d, %s: verification succeeded", index, size, path)
				}
			}
			message := certificate.ProtoReflect()
			mutateFields("entry", certificate.Entry.ProtoReflect(), check)
			mutateList("inclusion_proof", message, message.Descriptor().Fields().ByName("inclusion_proof"), check)
			checkpoint.Header.Checkpoint.LogRoot = nil
			check("empty root")
		}
	}
}

func TestEntryRangeRejectsReinterpretedHashes(t *testing.T) {
	leaves := buildLeaves(7)
	root := hashLeaves(leaves)
	innerNode := &pb.EntryRange{Entries: [][]byte{slices.Concat(hashLeaves(leaves[:4]), hashLeaves(leaves[4:]))}}
	require.ErrorContains(t, VerifyEntryRange(innerNode, 1, root), "not included")
	require.ErrorContains(t, VerifyEntryRange(&pb.EntryRange{}, 0, nil), "non-empty")

	// Moving a byte between two siblings leaves their parent's hash unchanged.
	shifted := buildEntryRange(leaves, 0, 4)
	left, right := shifted.RightHashes[0], shifted.RightHashes[1]
	shifted.RightHashes = [][]byte{left[:31], slices.Concat(left[31:], right)}
	require.ErrorContains(t, VerifyEntryRange(shifted, 7, root), "31 bytes")
}

func FuzzVerifyEntryRange(f *testing.F) {
	leaves := buildLeaves(11)
	root := hashLeaves(leaves)
	f.Add(signing.Marshal(buildEntryRange(leaves, 3, 6)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entries := &pb.EntryRange{}
		if signing.Unmarshal(encoded, entries) != nil || VerifyEntryRange(entries, 11, root) != nil {
			return
		}
		if !slices.EqualFunc(entries.Entries, leaves[entries.FirstIndex:][:len(entries.Entries)], slices.Equal) {
			t.Errorf("range %v verified, but is not in the tree", entries)
		}
	})
}
