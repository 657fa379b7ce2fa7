package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// FreeDiskSpace is for a closed store whose disk has refused a write. It writes nothing. It deletes the spare segment, the log segments of
// trimmed partitions, and those of the oldest partition if this validator had archived it at the latest manifest. The next Open trims that partition.
func FreeDiskSpace(options Options) (removedSegmentCount int, err error) {
	s, err := newStore(&options)
	if err != nil {
		return 0, fmt.Errorf("free space in %q: %w", options.Directory, err)
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if _, _, err := s.snapshots.loadSnapshot(s.logger); err != nil {
		return 0, err
	}
	base := s.snapshots.current
	s.log.trimRemovedPartitions(base)
	w := base.Window
	if w.canTrimEarly() {
		w.FirstUntrimmed = w.Partitions[w.countTrimmed()+1].Number
	}
	numbers, err := s.log.directory.listFilesBelow(uint64(w.getFirstSegment()))
	if err != nil {
		return 0, err
	}
	return len(numbers), errors.Join(s.log.directory.removeFiles(numbers), s.log.directory.removeFile(spareFileName))
}

func (w *window) canTrimEarly() bool {
	return len(w.Partitions) > 0 && w.Partitions[w.countTrimmed()].Number < w.FirstRequired
}

// findFirstRequired returns window.FirstRequired for captured. The caller holds s.mutex.
func (s *Store) findFirstRequired(captured *manifest) uint32 {
	w := s.window
	for !s.isEvictionSuspended {
		oldest := w.Partitions[w.countTrimmed()]
		if !s.isArchived(oldest) || !s.snapshotEnd.contains(*oldest.End) || !w.precedesScan(captured) {
			return oldest.Number
		}
		w.FirstUntrimmed = w.Partitions[w.countTrimmed()+1].Number
	}
	return 0
}

// trimRemovedPartitions applies to base what FreeDiskSpace could not record. That deletes in ascending order, so a partition's first segment shows it.
func (w *writeAheadLog) trimRemovedPartitions(base *manifest) {
	for base.Window.canTrimEarly() {
		first, _ := base.SegmentTails.findSegment(base.Window.getFirstSegment())
		if first == len(base.SegmentTails) {
			return
		}
		name := formatFileNumber(uint64(base.SegmentTails[first].Address.getSegment()))
		if _, err := w.directory.fs.Stat(w.directory.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
			return
		}
		base.Window.FirstUntrimmed = base.Window.Partitions[base.Window.countTrimmed()+1].Number
		first, _ = base.SegmentTails.findSegment(base.Window.getFirstSegment())
		base.SegmentTails = slices.Clone(base.SegmentTails[first:])
	}
}
