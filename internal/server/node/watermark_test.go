package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// createNodeWithReadOnlyMarker replaces the access check, because file modes do not restrict root.
func createNodeWithReadOnlyMarker(t *testing.T) *node {
	t.Helper()
	config := Config{KeyFile: filepath.Join(t.TempDir(), "validator.key"), DataDirectory: t.TempDir(), WatermarkDirectory: t.TempDir()}
	require.NoError(t, signing.WriteKeyFile(config.KeyFile, signing.GenerateKey()))
	require.NoError(t, MarkFirstStart(config.KeyFile))
	originalCheck := checkWriteAccess
	t.Cleanup(func() { checkWriteAccess = originalCheck })
	checkWriteAccess = func(directory string) error {
		if directory == getDefaultWatermarkDirectory(config.KeyFile) {
			return syscall.EROFS
		}
		return originalCheck(directory)
	}
	return &node{config: config, fileSystem: vfs.Default, log: genesistest.New(4, signingtest.Verifier{}).Log, logger: slog.New(slog.DiscardHandler)}
}

func TestReadOnlyMarkerIsRefusedUntilItIsMoved(t *testing.T) {
	n := createNodeWithReadOnlyMarker(t)
	if _, err := n.openWatermarkDirectory(); err == nil || !strings.Contains(err.Error(), "move it to a writable watermark_directory") {
		t.Fatalf("the error is %v, expected a refusal that names the remedy", err)
	}
	if entries := require.Value(os.ReadDir(n.config.WatermarkDirectory)); len(entries) > 0 {
		t.Fatalf("watermark_directory has %v after a refused start, expected no entry", entries)
	}

	require.NoError(t, os.Rename(n.config.ListFirstStartMarkers()[0], filepath.Join(n.config.WatermarkDirectory, "first-start")))
	_, err := n.openWatermarkDirectory()
	require.NoError(t, err)
	if markers, entries := n.config.ListFirstStartMarkers(), require.Value(os.ReadDir(n.config.WatermarkDirectory)); len(markers) > 0 || len(entries) == 0 {
		t.Errorf("the markers are %q and watermark_directory has %v, expected only a watermark", markers, entries)
	}
}

func TestFirstStartSucceedsWithAReadOnlyKeyDirectory(t *testing.T) {
	_, err := createNodeWithReadOnlyMarker(t).openWatermarkDirectory()
	knownbug.ExpectFailure(t, "C6x", err)
}

func TestLaterValidatorIgnoresAReadOnlyMarker(t *testing.T) {
	n := createNodeWithReadOnlyMarker(t)
	committee := *n.log.Committee
	committee.Epoch++
	n.log.Committee = &committee
	require.Value(n.openWatermarkDirectory())
	if n.config.HasLocalState(n.log.ID) {
		t.Error("a marker that the validator cannot delete created a watermark")
	}
}

func TestNoSessionStartsWhileTheWatermarkIsUnwritable(t *testing.T) {
	for _, hasWatermark := range []bool{false, true} {
		n := &node{config: Config{KeyFile: filepath.Join(t.TempDir(), "validator.key")}, fileSystem: vfs.Default, log: genesistest.New(4, signingtest.Verifier{}).Log}
		if hasWatermark {
			generateUnusedKey(t, n.config.KeyFile)
		}
		require.Value(n.openWatermarkDirectory())
		n.fileSystem = errorfs.Wrap(vfs.Default, errorfs.ErrInjected.If(errorfs.Writes))
		_, err := n.openWatermarkDirectory()
		require.ErrorContains(t, err, "watermark_directory: injected error")
	}
}

func TestOnlyAFirstStartMarkerReplacesACorruptWatermark(t *testing.T) {
	n := &node{config: Config{KeyFile: filepath.Join(t.TempDir(), "validator.key")}, fileSystem: vfs.Default, log: genesistest.New(4, signingtest.Verifier{}).Log}
	generateUnusedKey(t, n.config.KeyFile)
	require.Value(n.openWatermarkDirectory())
	recordPath := require.Value(filepath.Glob(filepath.Join(n.config.GetWatermarkDirectory(), "*", "watermark")))[0]
	initialRecord, corruptRecord := require.Value(os.ReadFile(recordPath)), []byte("corrupt")
	checkRecordAfterStart := func(expected []byte) {
		t.Helper()
		require.Value(n.openWatermarkDirectory())
		if actual := require.Value(os.ReadFile(recordPath)); !bytes.Equal(actual, expected) {
			t.Errorf("the watermark record is %x, expected %x", actual, expected)
		}
	}
	require.NoError(t, os.WriteFile(recordPath, corruptRecord, 0o600))
	checkRecordAfterStart(corruptRecord)
	require.NoError(t, MarkFirstStart(n.config.KeyFile))
	checkRecordAfterStart(initialRecord)
}

// encodeWatermarkRecord returns a record with the given height. If hasVoted, it also has votes in epoch 1.
func encodeWatermarkRecord(height uint64, hasVoted bool) []byte {
	fields := []uint64{height}
	if hasVoted {
		fields = append(fields, 1, 0, 0, 0, 1, 0, 0, 0)
	}
	return appendRecordChecksum(require.Value(binary.Append(nil, binary.BigEndian, fields)))
}

func encodeLowerBound(height uint64) []byte {
	return appendRecordChecksum(append(binary.BigEndian.AppendUint64(nil, height), 0))
}

func appendRecordChecksum(encoded []byte) []byte {
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, crc32.MakeTable(crc32.Castagnoli)))
}

func createNodeWithOwnerlessRecord(t *testing.T, record []byte) (*node, archive.Bucket) {
	t.Helper()
	log := genesistest.New(4, signingtest.Verifier{}).Log
	n := &node{config: Config{DataDirectory: t.TempDir(), KeyFile: filepath.Join(t.TempDir(), "validator.key")}, fileSystem: vfs.Default, log: log, record: log.Validators[0]}
	directory := storage.NewObjectDirectory(vfs.Default, n.config.GetWatermarkDirectory())
	require.NoError(t, directory.Put(formatOwnerlessKey(n), record))
	return n, directory
}

func formatOwnerlessKey(n *node) string {
	logKey, _, _ := strings.Cut(archive.FormatLocalWatermarkKey(n.log.ID, n.record), "-")
	return logKey + "/watermark"
}

func openAndCloseStore(t *testing.T, n *node) {
	t.Helper()
	store, _, err := storage.Open(storage.Options{Directory: n.config.DataDirectory, LogID: n.log.ID})
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

// writeVersion2Identity replaces the version byte and the checksum of both identity files.
func writeVersion2Identity(t *testing.T, n *node) {
	t.Helper()
	for _, name := range []string{"identity.0", "identity.1"} {
		identityPath := filepath.Join(n.config.DataDirectory, name)
		encoded := require.Value(os.ReadFile(identityPath))
		encoded = append([]byte{2}, encoded[1:len(encoded)-crc32.Size]...)
		const checksumSeed = 0x9e3779b9
		checksum := crc32.Update(checksumSeed, crc32.MakeTable(crc32.Castagnoli), encoded)
		require.NoError(t, os.WriteFile(identityPath, binary.BigEndian.AppendUint32(encoded, checksum), 0o600))
	}
}

func TestReadOnlyStartDefersTheMigrationUntilTheNextStart(t *testing.T) {
	for _, isRelocated := range []bool{false, true} {
		ownerless := encodeWatermarkRecord(7, false)
		n, directory := createNodeWithOwnerlessRecord(t, ownerless)
		openAndCloseStore(t, n)
		writeVersion2Identity(t, n)
		checkRecordAfterStart := func(isReadOnly bool, watermarkDirectory string, isAdopted bool) {
			t.Helper()
			n.config.IsReadOnly, n.config.WatermarkDirectory = isReadOnly, watermarkDirectory
			require.Value(n.openWatermarkDirectory())
			openAndCloseStore(t, n)
			if record, _ := directory.Get(archive.FormatLocalWatermarkKey(n.log.ID, n.record)); bytes.Equal(record, ownerless) != isAdopted {
				t.Errorf("isRelocated %t: the validator has adopted the record: %t, expected %t", isRelocated, !isAdopted, isAdopted)
			}
		}
		for range 2 {
			checkRecordAfterStart(true, "", false)
		}
		if isRelocated {
			checkRecordAfterStart(false, t.TempDir(), false)
		}
		for range 2 {
			checkRecordAfterStart(false, "", !isRelocated)
		}
	}
}

func TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease(t *testing.T) {
	ownerless, voted, raised := encodeWatermarkRecord(7, false), encodeWatermarkRecord(7, true), encodeWatermarkRecord(9, true)
	lowerBound := encodeLowerBound(7)
	for name, test := range map[string]struct {
		hasData, isUpgraded, isAdopted, isKnownBug bool
		otherOwnersRecord                          []byte
	}{
		"upgrade":                                    {hasData: true, isAdopted: true},
		"upgrade in a shared directory":              {hasData: true, isAdopted: true, otherOwnersRecord: ownerless},
		"upgrade after a lower last write":           {hasData: true, isAdopted: true, otherOwnersRecord: encodeWatermarkRecord(9, false)},
		"empty disk":                                 {},
		"empty disk before the owner votes":          {otherOwnersRecord: ownerless},
		"empty disk after an entry":                  {otherOwnersRecord: raised},
		"backup after the owner votes":               {hasData: true, otherOwnersRecord: voted},
		"backup after an entry":                      {hasData: true, otherOwnersRecord: raised},
		"backup of version 3":                        {hasData: true, isUpgraded: true},
		"backup of version 3 before the owner votes": {hasData: true, isUpgraded: true, otherOwnersRecord: ownerless},
		// The upgrade in a shared directory has the same files, and needs the record.
		"backup before the owner votes": {hasData: true, isKnownBug: true, otherOwnersRecord: ownerless},
	} {
		t.Run(name, func(t *testing.T) {
			n, directory := createNodeWithOwnerlessRecord(t, ownerless)
			if test.hasData {
				if openAndCloseStore(t, n); !test.isUpgraded {
					writeVersion2Identity(t, n)
				}
			}
			log, ownKey := n.log, archive.FormatLocalWatermarkKey(n.log.ID, n.record)
			if test.otherOwnersRecord != nil {
				require.NoError(t, directory.Put(archive.FormatLocalWatermarkKey(log.ID, log.Validators[1]), test.otherOwnersRecord))
			}
			var violation error
			if record, err := require.Value(n.openWatermarkDirectory()).Get(ownKey); bytes.Equal(record, ownerless) != test.isAdopted {
				violation = fmt.Errorf("the validator has adopted the record: %t, expected %t", !test.isAdopted, test.isAdopted)
			} else if isLost := !test.hasData && bytes.Equal(test.otherOwnersRecord, raised); (err != nil) != isLost {
				t.Errorf("reading the validator's record returned error %v, expected an error: %t", err, isLost)
			} else if !isLost && !test.isAdopted && !bytes.Equal(record, lowerBound) {
				t.Errorf("the validator's record is %x, expected the lower bound %x", record, lowerBound)
			}
			if test.isKnownBug {
				knownbug.ExpectFailure(t, "ME4", violation)
			} else {
				require.NoError(t, violation)
			}
		})
	}
}

func TestRetriedUpgradeCoversLaterRecordsOfTheEarlierRelease(t *testing.T) {
	first, later, corrupt := encodeWatermarkRecord(12, false), encodeWatermarkRecord(19, false), []byte("corrupt")
	encodeWithVotes := func(height uint64) []byte {
		return appendRecordChecksum(require.Value(binary.Append(nil, binary.BigEndian, []uint64{height, 1, 2, 3, 4, 1, 2, 3, 5, 6})))
	}
	for name, test := range map[string]struct {
		ownRecord, ownerlessRecord, expectedRecord []byte
		isUpgraded                                 bool
	}{
		"higher record":            {ownRecord: first, ownerlessRecord: later, expectedRecord: later},
		"lower record":             {ownRecord: later, ownerlessRecord: first, expectedRecord: later},
		"own votes":                {ownRecord: encodeWithVotes(12), ownerlessRecord: later, expectedRecord: encodeWithVotes(19), isUpgraded: true},
		"own lower bound":          {ownRecord: encodeLowerBound(12), ownerlessRecord: later, expectedRecord: encodeLowerBound(19)},
		"data of version 3":        {ownRecord: first, ownerlessRecord: later, expectedRecord: encodeLowerBound(19), isUpgraded: true},
		"restart after an upgrade": {ownRecord: first, ownerlessRecord: first, expectedRecord: first, isUpgraded: true},
		"lost own record":          {ownerlessRecord: later},
		"corrupt own record":       {ownRecord: corrupt, ownerlessRecord: later, expectedRecord: corrupt},
		"corrupt obsolete record":  {ownRecord: first, ownerlessRecord: corrupt, expectedRecord: first, isUpgraded: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, directory := createNodeWithOwnerlessRecord(t, first)
			openAndCloseStore(t, n)
			writeVersion2Identity(t, n)
			if require.Value(n.openWatermarkDirectory()); test.isUpgraded {
				openAndCloseStore(t, n)
			}
			ownKey := archive.FormatLocalWatermarkKey(n.log.ID, n.record)
			if require.NoError(t, directory.Delete(ownKey)); test.ownRecord != nil {
				require.NoError(t, directory.Put(ownKey, test.ownRecord))
			}
			require.NoError(t, directory.Put(formatOwnerlessKey(n), test.ownerlessRecord))
			if record, err := require.Value(n.openWatermarkDirectory()).Get(ownKey); !bytes.Equal(record, test.expectedRecord) {
				t.Errorf("the validator's record is %x with error %v, expected %x", record, err, test.expectedRecord)
			}
		})
	}
}

func TestOwnerlessRecordRaisesOnlyAFirstStartThatPrecedesIt(t *testing.T) {
	ownerless := encodeWatermarkRecord(19, false)
	for isWrittenLater, expected := range map[bool][]byte{false: encodeWatermarkRecord(0, false), true: encodeLowerBound(19)} {
		n, directory := createNodeWithOwnerlessRecord(t, ownerless)
		if isWrittenLater {
			require.NoError(t, directory.Delete(formatOwnerlessKey(n)))
		}
		ownKey := archive.FormatLocalWatermarkKey(n.log.ID, n.record)
		require.NoError(t, require.Value(n.openWatermarkDirectory()).Put(ownKey, []byte("corrupt")))
		require.NoError(t, archive.CreateWatermark(directory, n.log.ID, n.record))
		require.NoError(t, directory.Put(formatOwnerlessKey(n), ownerless))
		if record := require.Value(require.Value(n.openWatermarkDirectory()).Get(ownKey)); !bytes.Equal(record, expected) {
			t.Errorf("isWrittenLater %t: the validator's record is %x, expected %x", isWrittenLater, record, expected)
		}
	}
}

func TestUpgradeAdoptsTheRecordInACorrectedWatermarkDirectory(t *testing.T) {
	ownerless := encodeWatermarkRecord(7, false)
	n, directory := createNodeWithOwnerlessRecord(t, ownerless)
	openAndCloseStore(t, n)
	writeVersion2Identity(t, n)
	for _, watermarkDirectory := range []string{t.TempDir(), n.config.GetWatermarkDirectory()} {
		n.config.WatermarkDirectory = watermarkDirectory
		require.Value(n.openWatermarkDirectory())
		openAndCloseStore(t, n)
	}
	var violation error
	if record := require.Value(directory.Get(archive.FormatLocalWatermarkKey(n.log.ID, n.record))); !bytes.Equal(record, ownerless) {
		violation = fmt.Errorf("the validator's record is %x, expected %x", record, ownerless)
	}
	knownbug.ExpectFailure(t, "MK3", violation)
}
