package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// verifyInclusion checks that the certificate's entry is the leaf at its index under the certificate's checkpoint.
func verifyInclusion(certificate *pb.Certificate) error {
	entry, checkpoint := certificate.GetEntry(), certificate.GetCheckpoint().GetHeader().GetCheckpoint()
	if err := checkHashSizes(certificate.GetInclusionProof()); err != nil {
		return err
	}
	leafHash := rfc6962.DefaultHasher.HashLeaf(signing.Marshal(entry))
	root, err := proof.RootFromInclusionProof(rfc6962.DefaultHasher, entry.GetIndex(), checkpoint.GetLogSize(), leafHash, certificate.GetInclusionProof())
	if err != nil {
		return fmt.Errorf("inclusion proof: %w", err)
	}
	if !bytes.Equal(root, checkpoint.GetLogRoot()) {
		return fmt.Errorf("entry %d is not included in the checkpoint of log size %d", entry.GetIndex(), checkpoint.GetLogSize())
	}
	return nil
}

// VerifyEntryRange checks that the encoded entries are the leaves from entries.FirstIndex on of the tree with
// the given size and root, which the caller takes from a verified checkpoint. It does not decode them.
func VerifyEntryRange(entries *pb.EntryRange, logSize uint64, logRoot []byte) error {
	first, count := entries.GetFirstIndex(), uint64(len(entries.GetEntries()))
	if count == 0 || first > logSize || count > logSize-first {
		return fmt.Errorf("range has %d entries from index %d, expected a non-empty range below log size %d", count, first, logSize)
	}
	if err := errors.Join(checkHashSizes(entries.GetLeftHashes()), checkHashSizes(entries.GetRightHashes())); err != nil {
		return err
	}
	factory := &compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}
	tree, err := factory.NewRange(0, first, slices.Clone(entries.GetLeftHashes())) // Append overwrites the slice.
	if err != nil {
		return fmt.Errorf("left_hashes: %w", err)
	}
	right, err := factory.NewRange(first+count, logSize, entries.GetRightHashes())
	if err != nil {
		return fmt.Errorf("right_hashes: %w", err)
	}
	for _, encoded := range entries.GetEntries() {
		if err := tree.Append(rfc6962.DefaultHasher.HashLeaf(encoded), nil); err != nil {
			return err
		}
	}
	if err := tree.AppendRange(right, nil); err != nil {
		return err
	}
	root, err := tree.GetRootHash(nil)
	if err != nil {
		return err
	}
	if !bytes.Equal(root, logRoot) {
		return fmt.Errorf("entries %d to %d are not included in the checkpoint of log size %d", first, first+count-1, logSize)
	}
	return nil
}

// checkHashSizes is needed because the Merkle library concatenates hashes of any length,
// so bytes could move between a left and a right sibling.
func checkHashSizes(hashes [][]byte) error {
	for index, hash := range hashes {
		if _, err := signing.DecodeDigest(hash); err != nil {
			return fmt.Errorf("hash %d of the Merkle proof: %w", index, err)
		}
	}
	return nil
}
