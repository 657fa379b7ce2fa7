package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// epochsFileName is read before Open, because the epochs determine which validator a key belongs to.
const epochsFileName = "epochs"

// ReadEpochs returns the unverified proofs in a data directory. A missing or damaged file holds none; peers have them.
func ReadEpochs(fileSystem vfs.FS, path string) ([]*pb.EpochProof, error) {
	root := directory{fileSystem, path}
	name, err := root.resolveName(epochsFileName)
	var encoded []byte
	if err == nil {
		encoded, err = root.readChecksummed(name)
	}
	if isDataLoss(err) {
		return nil, nil
	}
	chain := &pb.EpochChain{}
	if err == nil {
		err = signing.Unmarshal(encoded, chain)
	}
	if err != nil {
		return nil, fmt.Errorf("read the epochs in %q: %w", path, err)
	}
	return chain.GetProofs(), nil
}

// WriteEpochs durably replaces the proofs in a data directory, which it creates if necessary.
func WriteEpochs(fileSystem vfs.FS, path string, proofs []*pb.EpochProof) error {
	root := directory{fileSystem, path}
	name, err := root.resolveName(epochsFileName)
	if err == nil {
		err = root.create()
	}
	if err == nil {
		err = root.writeChecksummed(name, signing.Marshal(&pb.EpochChain{Proofs: proofs}))
	}
	if err == nil {
		err = root.sync()
	}
	if err != nil {
		return fmt.Errorf("write the epochs in %q: %w", path, err)
	}
	return nil
}

// KeepEpochs writes the proofs unless the data directory has at least as many. A store that has replaced a lost one
// lacks them, and no start could use its data.
func (s *Store) KeepEpochs(proofs []*pb.EpochProof) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	stored, err := ReadEpochs(s.root.fs, s.root.path)
	if err != nil || len(stored) >= len(proofs) {
		return err
	}
	if err := WriteEpochs(s.root.fs, s.root.path, proofs); err != nil {
		return err
	}
	s.rootFiles = nil
	return s.loadRootFiles()
}
