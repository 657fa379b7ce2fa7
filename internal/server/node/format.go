package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/safety"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// loadStoppedNode returns a node with only its configuration, epoch, key and record.
func loadStoppedNode(config Config) (*node, error) {
	n := &node{config: config, fileSystem: vfs.Default, logger: slog.New(slog.DiscardHandler)}
	var err error
	if n.log, err = loadEpochs(config, n.fileSystem, n.logger); err == nil {
		n.record, err = n.selectKey()
	}
	return n, err
}

// useDataState calls use with the state and the last block height of the data directory, and holds its lock meanwhile. An empty one has no state.
func (n *node) useDataState(use func(location safety.Location, state *pb.SafetyState, storedHeight uint64) error) error {
	location := n.config.LocateSafetyFile(n.fileSystem, n.log.ID, n.record.GetName())
	if !storage.HasIdentity(n.fileSystem, n.config.DataDirectory) {
		return use(location, nil, 0)
	}
	if n.record == nil {
		return fmt.Errorf("key_file %s is not the key of a validator in the epochs of data_directory %s", n.config.KeyFile, n.config.DataDirectory)
	}
	store, recovered, err := n.openStore()
	if err != nil {
		return err
	}
	return errors.Join(use(location, recovered.Safety, store.GetHighestBlockHeight()), store.Close())
}

// Format creates the blank safety file of a stopped validator whose key has signed nothing in the log, and returns its path.
// It refuses if the local files show otherwise.
func Format(config Config) (path string, err error) {
	n, err := loadStoppedNode(config)
	if err != nil {
		return "", err
	}
	err = n.useDataState(func(location safety.Location, state *pb.SafetyState, _ uint64) error {
		if hasVoted(state) {
			return fmt.Errorf("data_directory %s shows that %s has signed; if that data is its latest, add --from-data", config.DataDirectory, location.Name)
		}
		if !location.IsEmpty() {
			return fmt.Errorf("watermark_directory %s shows that %s has started before; start it without formatting", location.Directory, location.Name)
		}
		path, err = config.CreateBlankSafetyFile(n.key)
		return err
	})
	return path, err
}

// FormatFromData replaces the absent safety file of a stopped validator with the state in its data directory, and returns its path.
// It refuses if receipt shows an entry that the data lacks, or the watermark directory a block. It never changes an intact safety file.
// receipt may be nil only if the data has no entry.
func FormatFromData(config Config, receipt *pb.Certificate) (path string, err error) {
	return copyDataState(config, func(log *genesis.Log, state *pb.SafetyState) error { return checkReceipt(log, state, receipt) })
}

// FormatFromEarlyData is FormatFromData without a receipt, for a caller that manages all validators of the log.
// It does nothing unless release 0.1 or 0.2 was the last to open the data directory.
func FormatFromEarlyData(config Config) error {
	const firstConvertedVersion = 3
	version, err := storage.ReadVersion(vfs.Default, config.DataDirectory)
	if err != nil || version == 0 || version >= firstConvertedVersion {
		return err
	}
	_, err = copyDataState(config, func(*genesis.Log, *pb.SafetyState) error { return nil })
	return err
}

func copyDataState(config Config, checkState func(*genesis.Log, *pb.SafetyState) error) (path string, err error) {
	n, err := loadStoppedNode(config)
	if err != nil {
		return "", err
	}
	err = n.useDataState(func(location safety.Location, state *pb.SafetyState, storedHeight uint64) error {
		if state == nil {
			return fmt.Errorf("data_directory %s has no voting state", config.DataDirectory)
		}
		// A start copies later certificates from the safety file and from peers into the state.
		if height := safety.GetCertifiedHeight(n.log, state); height > storedHeight {
			return fmt.Errorf("data_directory has the certificate of block %d, but ends at block %d; if it is a backup that has been started since, restore it again", height, storedHeight)
		}
		existing, err := safety.Read(location)
		if err != nil && !safety.IsAbsent(err) {
			return err
		}
		path = location.GetPath()
		err = cmp.Or(checkState(n.log, state), checkExistingFile(n.log, state, existing), checkEarlierWatermark(n.log, state, location))
		if err == nil && existing == nil {
			_, err = safety.Create(location, n.log, state)
		}
		return err
	})
	return path, err
}

func getCertifiedLogSize(log *genesis.Log, state *pb.SafetyState) uint64 {
	return max(state.GetCertificates().GetHighestCertificate().GetHeader().GetCheckpoint().GetLogSize(), log.Committee.Origin.GetLogSize())
}

// checkReceipt returns an error unless state has the entries of the receipt's checkpoint.
func checkReceipt(log *genesis.Log, state *pb.SafetyState, receipt *pb.Certificate) error {
	logSize := getCertifiedLogSize(log, state)
	if receipt == nil {
		if logSize > 0 {
			return fmt.Errorf("data_directory has %d entries, so --receipt must name the latest receipt", logSize)
		}
		return nil
	}
	if _, err := verify.New(log).VerifyCertificate(receipt); err != nil {
		return fmt.Errorf("the receipt is invalid: %w", err)
	}
	// A signer of the receipt may have stopped before it got the certificate. It has that of the parent, which holds the entries.
	header, certifiedID := receipt.GetCheckpoint().GetHeader(), signing.HashBlockHeader(state.GetCertificates().GetHighestCertificate().GetHeader())
	if header.GetCheckpoint().GetLogSize() > logSize && !bytes.Equal(header.GetParentId(), certifiedID[:]) {
		return fmt.Errorf("the receipt covers %d entries, but data_directory has %d", header.GetCheckpoint().GetLogSize(), logSize)
	}
	return nil
}

// checkExistingFile returns an error if existing, the state in an intact safety file or nil, has a certified block that state lacks.
// Even an empty block counts, because a log that dropped it would sign its height a second time.
func checkExistingFile(log *genesis.Log, state, existing *pb.SafetyState) error {
	if existing.GetEpoch() > log.GetEpoch() || getCertifiedLogSize(log, existing) > getCertifiedLogSize(log, state) {
		return fmt.Errorf("the safety file has epoch %d and %d entries, but data_directory has epoch %d and %d entries",
			existing.GetEpoch(), getCertifiedLogSize(log, existing), log.GetEpoch(), getCertifiedLogSize(log, state))
	}
	if fileHeight, height := safety.GetCertifiedHeight(log, existing), safety.GetCertifiedHeight(log, state); fileHeight > height {
		return fmt.Errorf("the safety file has the certificate of block %d, but data_directory ends at block %d; "+
			"start a validator that has the later blocks, or if none has them, a successor log (docs/operations/backup.md)", fileHeight, height)
	}
	return nil
}

// checkEarlierWatermark returns an error if the watermark of an earlier release shows a block that state lacks.
func checkEarlierWatermark(log *genesis.Log, state *pb.SafetyState, location safety.Location) error {
	minHeight, err := safety.ReadEarlierHeight(location)
	if height := safety.GetCertifiedHeight(log, state); err == nil && height < minHeight {
		return fmt.Errorf("the watermark of the earlier release in %s has block %d, but data_directory ends at block %d", location.Directory, minHeight, height)
	}
	return err
}
