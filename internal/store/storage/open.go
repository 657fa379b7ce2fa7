package storage

import (
	"cmp"
	"crypto/aes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	defaultSegmentBytes = 32 << 20
	maxSegmentBytes     = 1 << 30

	lockFileName          = "LOCK"
	logDirectoryName      = "log"
	indexDirectoryName    = "index"
	snapshotDirectoryName = "snapshots"
)

// Options configures Open. Directory, LogID and Validator are required.
type Options struct {
	// FS defaults to the operating system's file system.
	FS        vfs.FS
	Directory string
	LogID     signing.Digest
	Validator int
	// ProtocolVersion is that of the epoch; the default is signing.BaseVersion. Earlier releases refuse the directory.
	ProtocolVersion uint32
	// SegmentBytes is the size at which a log segment ends; the default is 32 MiB. It may change between runs.
	SegmentBytes int64
	// HotBytes is the size of the hot window; the default is DefaultHotBytes. It may change between runs.
	HotBytes uint64
	// Logger defaults to discarding all messages.
	Logger *slog.Logger
	// OpenIndex defaults to OpenPebbleIndex.
	OpenIndex OpenIndexFunc
	// ObserveSync, if not nil, receives the duration of each write and fsync of the log.
	ObserveSync func(time.Duration)
}

// Recovered is the state from which the replica resumes. The store is at the snapshot's height and
// log size, and expects Finalize for each later block.
type Recovered struct {
	// SnapshotParts is nil at genesis.
	SnapshotParts [][]byte
	// BlockIDs names the blocks above the snapshot, in ascending order of height. Orphans and holes are possible.
	// The blocks need not fit in memory together, so Store.GetRecoveredBlock reads them one at a time.
	BlockIDs []signing.Digest
	// Checkpoint has the height, log size and root of the newest readable manifest, even if its snapshot is damaged. It is nil without one.
	Checkpoint *pb.Checkpoint
	// Safety is the latest intact state, or nil.
	Safety *pb.SafetyState
	// DamagedRecords counts the unreadable log regions that were skipped before intact records.
	DamagedRecords int
}

// Open locks the data directory, creating it if necessary, and recovers its state. It fails if the
// directory belongs to another log or validator, and while the disk refuses writes.
func Open(options Options) (*Store, *Recovered, error) {
	store, recovered, err := attemptOpen(options)
	if errors.Is(err, ErrCorrupt) { // The failed attempt has deleted a corrupt index.
		store, recovered, err = attemptOpen(options)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open storage in %q: %w", options.Directory, err)
	}
	return store, recovered, nil
}

func attemptOpen(options Options) (*Store, *Recovered, error) {
	store, err := newStore(&options)
	if err != nil {
		return nil, nil, err
	}
	recovered, err := store.loadDirectory(options)
	if err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	return store, recovered, nil
}

// newStore fills in the defaults of options and returns an empty store that holds the lock.
func newStore(options *Options) (*Store, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.OpenIndex == nil {
		options.OpenIndex = OpenPebbleIndex
	}
	if options.SegmentBytes < 0 || options.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("SegmentBytes is %d, expected 1 to %d", options.SegmentBytes, maxSegmentBytes)
	}
	root := directory{options.FS, options.Directory}
	if err := root.create(); err != nil {
		return nil, err
	}
	names, err := root.resolveNames(append(tableNames[:], lockFileName, epochsFileName, redactionsFileName, logDirectoryName, snapshotDirectoryName, indexDirectoryName)...)
	if err != nil {
		return nil, err
	}
	lock, err := root.fs.Lock(root.getPath(names[lockFileName]))
	if err != nil {
		return nil, fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if names[name] != name {
			options.Logger.Warn("using the replacement of a corrupt inode", "name", name, "replacement", names[name])
		}
	}
	files := &fileCache{fs: root.fs, files: map[fileID]vfs.File{}}
	store := &Store{
		logger:    options.Logger,
		lock:      lock,
		root:      root,
		rootNames: names,
		hotBytes:  cmp.Or(options.HotBytes, DefaultHotBytes),
		files:     files,
		log:       &writeAheadLog{directory: root.getChild(names[logDirectoryName]), files: files, segmentBytes: options.SegmentBytes, observeSync: options.ObserveSync},
		snapshots: &snapshotDirectory{directory: root.getChild(names[snapshotDirectoryName])},
		frontiers: map[uint64][][]byte{},
		blocks:    map[signing.Digest]storedBlock{},
		dissents:  dissentSet{},

		diskLimitBytes: math.MaxUint64,
	}
	store.log.preallocationBytes = int64(min(preallocationBytes, store.hotBytes/preallocationsPerWindow))
	store.log.usesSpare = options.SegmentBytes >= minFillStepBytes*fillStepsPerSegment && store.hotBytes/minSegmentsPerWindow >= uint64(options.SegmentBytes)
	for id := range tableCount {
		store.tables[id] = slotTable{id: id, directory: root.getChild(names[tableNames[id]]), files: files, unsyncedFiles: map[uint64]struct{}{}}
	}
	return store, nil
}

func (s *Store) loadDirectory(options Options) (*Recovered, error) {
	root := s.root
	secrets, err := loadIdentity(root, options)
	if err == nil {
		err = errors.Join(s.loadRedactions(), s.loadRootFiles())
	}
	if err != nil {
		return nil, err
	}
	s.log.marker = secrets.Marker
	s.log.usesSpare = s.log.usesSpare && !s.log.directory.hasCorruptInode(spareFileName)
	if s.keyCipher, err = aes.NewCipher(secrets.IndexKey[:]); err != nil {
		return nil, err
	}
	for _, name := range append([]string{logDirectoryName, snapshotDirectoryName}, tableNames[:]...) {
		if err := root.fs.MkdirAll(root.getPath(s.rootNames[name]), 0o700); err != nil {
			return nil, err
		}
	}
	// An earlier process may have stopped between renaming a manifest and syncing its directory.
	if err := errors.Join(root.sync(), s.snapshots.directory.sync()); err != nil {
		return nil, err
	}
	parts, checkpoint, err := s.snapshots.loadSnapshot(s.logger)
	if err != nil {
		return nil, err
	}
	base := s.snapshots.current
	if err := s.applyManifest(base); err != nil {
		return nil, err
	}
	if err := s.loadIndex(options, base); err != nil {
		return nil, err
	}
	recovered, err := s.recoverLog(base)
	if err != nil {
		return nil, err
	}
	s.measureDiskSpace()
	recovered.SnapshotParts, recovered.Checkpoint = parts, checkpoint
	return recovered, nil
}

func (s *Store) applyManifest(base *manifest) error {
	tree, err := newTree(base.LogSize, base.Frontier)
	if err != nil {
		return fmt.Errorf("frontier of manifest %d: %w", base.Generation, err)
	}
	s.setTree(tree)
	s.height, s.safety, s.storedBytes = base.Height, base.Safety, base.StoredBytes
	s.entryGaps, s.blockGaps = base.EntryGaps, base.BlockGaps
	s.snapshotEnd = base.getEnd()
	if s.window = base.Window; len(s.window.Partitions) == 0 {
		s.window.Partitions = []partition{{}}
	}
	s.indexIncarnation, s.unindexedSegments = base.IndexIncarnation, base.UnindexedSegments
	return s.dissents.addEncoded(base.Dissents...)
}

// loadIndex opens the index, and registers all history up to base as unindexed unless the index covers base.
func (s *Store) loadIndex(options Options, base *manifest) error {
	var err error
	if s.index, err = options.OpenIndex(options.FS, options.FS.PathJoin(options.Directory, s.rootNames[indexDirectoryName]), s.hotBytes, s.logger); err != nil {
		return err
	}
	switch value, err := s.findKey(keyGeneration, makeGenerationDigest(base.IndexIncarnation)); {
	case err == nil && ^decodeNumber(value) >= base.Generation:
		return nil
	case err != nil && !errors.Is(err, ErrNotFound):
		return err
	}
	s.indexIncarnation = s.snapshots.nextGeneration
	if base.Generation > 0 {
		s.logger.Error("the index is lost or outdated and awaits repair", "log_size", base.LogSize)
		s.entryGaps.addRange(0, base.LogSize)
		s.unindexedSegments = base.ScanStart.getSegment() + 1
	}
	return nil
}
