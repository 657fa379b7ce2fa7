package node

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A backup can predate a key rotation, after which the keys of its epoch are destroyed. A read-only validator signs nothing
// for that epoch, so it and its peers authenticate with their latest keys. Proofs from outside the backup name those.

func (n *node) getEpochCopyDirectory() string {
	return filepath.Join(n.config.GetWatermarkDirectory(), fmt.Sprintf("epochs-%x", n.log.ID[:8]))
}

// saveEpochCopy keeps the proofs in the watermark directory, which a restore leaves as it is.
func (n *node) saveEpochCopy() error {
	saved, err := storage.ReadEpochs(n.fileSystem, n.getEpochCopyDirectory())
	if proofs := n.log.ListEpochProofs(); err == nil && len(saved) < len(proofs) {
		err = storage.WriteEpochs(n.fileSystem, n.getEpochCopyDirectory(), proofs)
	}
	return err
}

// loadEpochCopy extends n.log by the proofs in the watermark directory.
func (n *node) loadEpochCopy() (*genesis.Log, error) {
	saved, err := storage.ReadEpochs(n.fileSystem, n.getEpochCopyDirectory())
	if err != nil {
		return nil, err
	}
	latest, err := n.log.OpenEpochs(saved...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.getEpochCopyDirectory(), err)
	}
	return latest, nil
}

// loadLatestEpoch extends n.log by the proofs in the watermark directory and in the epoch store beside genesis.
func (n *node) loadLatestEpoch() (*genesis.Log, error) {
	latest, savedErr := n.loadEpochCopy()
	stored, _, storedErr := genesis.ReadLatestEpoch(n.config.Genesis)
	if err := errors.Join(savedErr, storedErr); err != nil {
		return nil, err
	}
	return latest.OpenEpochs(stored.ListEpochProofs()...)
}

// adoptLaterKeys sets n.self and n.peers of a read-only node by the validators' latest keys, and returns its record.
// It changes nothing and returns nil unless n.key is such a key and all names in peers are known.
func (n *node) adoptLaterKeys(latest *genesis.Log) (*pb.Validator, error) {
	records := n.log.ListPeers()
	keys := make([]string, len(records))
	for index, record := range records {
		keys[index] = string(record.GetPublicKey())
		for epoch := n.log.GetEpoch() + 1; epoch <= latest.GetEpoch(); epoch++ {
			if position, isMember := latest.FindEpoch(epoch).FindValidatorByName(record.GetName()); isMember {
				keys[index] = string(latest.FindEpoch(epoch).Validators[position].GetPublicKey())
			}
		}
	}
	self := slices.Index(keys, string(n.key.GetPublicKey()))
	if self < 0 || len(n.listUnknownPeerNames()) > 0 {
		return nil, nil
	}
	var err error
	n.self = self
	n.peers, err = n.config.listPeers(n.log, self)
	for index := range n.peers {
		n.peers[index].PublicKey = []byte(keys[index])
	}
	return records[self], err
}
