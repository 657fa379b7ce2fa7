package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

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
		err = n.log.CheckValidatorVersion()
	}
	if err == nil {
		n.record, err = n.selectKey()
		n.latency = newLatencyMeter(n.log, n.self) // The store reports its syncs to it.
	}
	return n, err
}

// storedData is an open data directory. An empty one has no store and no state.
type storedData struct {
	store *storage.Store
	storage.Recovered
}

// useDataState calls use with the content of the data directory, and holds its lock meanwhile.
func (n *node) useDataState(use func(location safety.Location, data storedData) error) error {
	location := n.config.LocateSafetyFile(n.fileSystem, n.log.ID, n.record.GetName())
	if !storage.HasIdentity(n.fileSystem, n.config.DataDirectory) {
		return use(location, storedData{})
	}
	if n.record == nil {
		return fmt.Errorf("key_file %s is not the key of a validator in the epochs of data_directory %s", n.config.KeyFile, n.config.DataDirectory)
	}
	store, recovered, err := n.openStore()
	if err != nil {
		return err
	}
	return errors.Join(use(location, storedData{store, *recovered}), store.Close())
}

// Format creates the blank safety file of a stopped validator whose key has signed nothing in the log, and returns its path.
// It refuses if the local files show otherwise.
func Format(config Config) (path string, err error) {
	n, err := loadStoppedNode(config)
	if err != nil {
		return "", err
	}
	err = n.useDataState(func(location safety.Location, data storedData) error {
		if hasVoted(data.Safety) {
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
	return copyDataState(config, func(log *genesis.Log, data storedData) error { return checkReceipt(log, data, receipt) })
}

// FormatFromEarlyData is FormatFromData without a receipt, for a caller that manages all validators of the log.
// It does nothing unless release 0.1 or 0.2 was the last to open the data directory.
func FormatFromEarlyData(config Config) error {
	const firstConvertedVersion = 3
	version, err := storage.ReadVersion(vfs.Default, config.DataDirectory)
	if err != nil || version == 0 || version >= firstConvertedVersion {
		return err
	}
	_, err = copyDataState(config, func(*genesis.Log, storedData) error { return nil })
	return err
}

func copyDataState(config Config, checkData func(*genesis.Log, storedData) error) (path string, err error) {
	n, err := loadStoppedNode(config)
	if err != nil {
		return "", err
	}
	err = n.useDataState(func(location safety.Location, data storedData) error {
		state := data.Safety
		if state == nil {
			return fmt.Errorf("data_directory %s has no voting state", config.DataDirectory)
		}
		// A start copies later certificates from the safety file and from peers into the state.
		if height, storedHeight := safety.GetCertifiedHeight(n.log, state), data.store.GetHighestBlockHeight(); height > storedHeight {
			return fmt.Errorf("data_directory has the certificate of block %d, but ends at block %d; if it is a backup that has been started since, restore it again", height, storedHeight)
		}
		if trusted := state.GetTrustedCheckpoints(); len(trusted) > 0 {
			return fmt.Errorf("data_directory has not regained the %d entries that the validator has held; if it is a backup that has been started since, restore it again", trusted[0].GetLogSize())
		}
		existing, err := safety.Read(location)
		if err != nil && !safety.IsAbsent(err) {
			return err
		}
		path = location.GetPath()
		err = cmp.Or(checkData(n.log, data), checkExistingFile(n.log, state, existing), checkEarlierWatermark(n.log, state, location))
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

// checkReceipt returns an error unless data has the entries of the receipt's checkpoint.
func checkReceipt(log *genesis.Log, data storedData, receipt *pb.Certificate) error {
	state := data.Safety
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
	return data.checkHistory(log, header)
}

// checkHistory returns an error unless the stored chain or tree proves that the log begins with the checkpoint of the certified header.
func (d storedData) checkHistory(log *genesis.Log, certified *pb.BlockHeader) error {
	expected := certified.GetCheckpoint()
	hasEntries := func(checkpoint *pb.Checkpoint) bool {
		return checkpoint.GetLogSize() == expected.GetLogSize() && bytes.Equal(checkpoint.GetLogRoot(), expected.GetLogRoot())
	}
	if expected.GetLogSize() <= d.store.GetLogSize() {
		root, err := d.store.GetRoot(expected.GetLogSize())
		if err != nil {
			return fmt.Errorf("data_directory lacks the hashes of the receipt's %d entries, so --receipt must name a later receipt: %w", expected.GetLogSize(), err)
		}
		if bytes.Equal(root, expected.GetLogRoot()) {
			return nil
		}
	} else if hasEntries(log.Committee.Origin) || slices.ContainsFunc(d.listCertifiedChain(), func(header *pb.BlockHeader) bool {
		id := signing.HashBlockHeader(header) // The ancestors of a block determine its checkpoint.
		return hasEntries(header.GetCheckpoint()) || bytes.Equal(id[:], certified.GetParentId())
	}) {
		return nil
	}
	return fmt.Errorf("the log in data_directory does not begin with the receipt's %d entries, so it is damaged or has a second history (docs/operations/backup.md)", expected.GetLogSize())
}

// listCertifiedChain returns the header of the highest certified block, and those of its stored ancestors above the snapshot.
func (d storedData) listCertifiedChain() (headers []*pb.BlockHeader) {
	for header := d.Safety.GetCertificates().GetHighestCertificate().GetHeader(); header != nil; {
		headers = append(headers, header)
		parentID, _ := signing.DecodeDigest(header.GetParentId()) // No block has the zero digest.
		parent, _ := d.store.GetRecoveredBlock(parentID)          // The chain ends at a missing block.
		header = parent.GetHeader()
	}
	return headers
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
