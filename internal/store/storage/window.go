package storage

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/transparency-dev/merkle/compact"
)

// DefaultHotBytes is the default size of the hot window.
const DefaultHotBytes = 64 << 30

// The hot window is managed in eighths.
const (
	partitionsPerWindow = 8
	// sealThreshold is the usage, without what the store may delete, above which it requests the seal that deletion awaits.
	sealThreshold = 5
	// evictionThreshold is the usage above which the store deletes what this validator has archived.
	evictionThreshold = 6
	// admissionThreshold is the usage, without what the store may delete, above which the window is full.
	admissionThreshold = 7
)

// derivedBytesPerEntry covers the slots of an entry and four index keys.
const derivedBytesPerEntry = 200

// minRemovedSegments log segments are deleted per snapshot, in addition to twice as many as were written.
const minRemovedSegments = 4

// Position is a prefix of history: the entries below Index and the blocks below Height.
type Position struct{ Index, Height uint64 }

func (p Position) contains(other Position) bool {
	return other.Index <= p.Index && other.Height <= p.Height
}

// partition is the unit of eviction: a run of log segments and the index keys that were written with them.
type partition struct {
	Number       uint32 `json:"number"`
	FirstSegment uint32 `json:"first_segment"`
	// FirstByte is the store's byte count at the start of the partition.
	FirstByte uint64 `json:"first_byte"`
	// End contains every entry and block that depends on a record of the partition. It is nil until SettlePartitions.
	End *Position `json:"end"`
	// Frontier is the compact range [0, End.Index).
	Frontier [][]byte `json:"frontier"`
}

// window describes the data that the store holds locally. Its slices are replaced, never modified.
type window struct {
	// Partitions is in ascending order. Appends go to the last one.
	Partitions []partition `json:"partitions"`
	// LowWatermark is the history that the store neither repairs nor has to keep.
	LowWatermark Position `json:"floor"`
	// Evicted is the last deleted partition. Proofs for later entries need its frontier.
	Evicted partition `json:"evicted"`
	// FirstUntrimmed is the number of the first partition with log segments. Any earlier one has only its keys and slots.
	FirstUntrimmed uint32 `json:"first_untrimmed,omitempty"`
	// RemovedBytes is at most the store's byte count at the start of the first log segment whose file exists.
	RemovedBytes uint64 `json:"removed_bytes,omitempty"`
	// Skipped holds the ranges of MarkSkipped, in ascending order.
	Skipped []HistoryRange `json:"skipped,omitempty"`
}

func (w *window) countTrimmed() int { return max(int(w.FirstUntrimmed)-int(w.Partitions[0].Number), 0) }

func (w *window) getFirstSegment() uint32 {
	if len(w.Partitions) == 0 {
		return 0
	}
	return w.Partitions[w.countTrimmed()].FirstSegment
}

// getTrimmedBytes returns the store's byte count at the start of the first partition with log segments.
func (w *window) getTrimmedBytes() uint64 { return w.Partitions[w.countTrimmed()].FirstByte }

// precedesScan reports whether a start from m reads no record of the first partition with log segments, which must be closed.
func (w *window) precedesScan(m *manifest) bool {
	return w.Partitions[w.countTrimmed()+1].FirstSegment <= m.ScanStart.getSegment()
}

// getStartIndex returns the end of the entries that depend on the settled partitions before position.
func (w *window) getStartIndex(position int) uint64 { return w.getStart(position).Index }

func (w *window) getStart(position int) Position {
	end := w.Evicted.End
	if position > 0 {
		end = w.Partitions[position-1].End
	}
	return *cmp.Or(end, &Position{})
}

// SetLowWatermark declares that the cluster has archived the history in low watermark, and that this validator's own part of it
// is complete for the history in archived. Later snapshots delete that history as the hot window requires.
func (s *Store) SetLowWatermark(lowWatermark, archived Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.LowWatermark = Position{max(s.window.LowWatermark.Index, lowWatermark.Index), max(s.window.LowWatermark.Height, lowWatermark.Height)}
	s.archived = archived
}

// SetIrreplaceableHeight declares that the other validators' objects do not suffice for the history of the blocks below height.
// The store then deletes that history only once this validator has archived it.
func (s *Store) SetIrreplaceableHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.irreplaceableHeight = height
}

// KeepsSealedBelow reports whether the oldest partition is sealed, but has blocks below height that this validator has not archived.
func (s *Store) KeepsSealedBelow(height uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := s.window.countTrimmed()
	oldest := s.window.Partitions[position]
	return oldest.End != nil && s.isSealed(*oldest.End) && !s.isArchived(oldest) && max(s.window.getStart(position).Height, s.archived.Height) < height
}

// SetAwaitsBucket sets WindowUsage.KeepsIrreplaceable, also while eviction is suspended.
func (s *Store) SetAwaitsBucket(awaitsBucket bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.awaitsBucket = awaitsBucket
}

// SuspendEviction keeps all local data, also below the low watermark, while isSuspended holds.
func (s *Store) SuspendEviction(isSuspended bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEvictionSuspended = isSuspended
}

// SetEvictionLimit keeps each partition whose history is not within limit.
func (s *Store) SetEvictionLimit(limit Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictionLimit = &limit
}

// EvictionCandidate is the history of the partitions that the hot window has no room for.
type EvictionCandidate struct {
	// Ranges omits what MarkSkipped has recorded. The last range ends at End.
	Ranges []HistoryRange
	End    Position
	// IsUrgent means that the usage exceeds admissionThreshold or the disk limit.
	IsUrgent bool
}

// FindEvictionCandidate ignores the eviction limit, a suspension and the need for a snapshot. It does not block.
func (s *Store) FindEvictionCandidate() (candidate EvictionCandidate, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := s.window.countTrimmed()
	end := first
	for s.needsTrim(end) {
		end++
	}
	isUrgent := s.exceedsWindow(first, admissionThreshold) || s.exceedsDiskLimit(first)
	history := HistoryRange{s.window.getStart(first), s.window.getStart(end)}
	return EvictionCandidate{s.window.excludeSkipped(history), history.End, isUrgent}, end > first
}

// GetLowWatermark returns the history that the store may lack without reporting a gap. It does not block.
func (s *Store) GetLowWatermark() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.window.LowWatermark
}

// GetFirstRequiredIndex returns the index below which an entry may be only in the archive. The index keys of the entries
// from the low watermark on remain. It does not block.
func (s *Store) GetFirstRequiredIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.window.LowWatermark.Index, s.window.getStartIndex(s.window.countTrimmed()))
}

// GetUnsettledPartition returns the latest partition that takes no more appends, if it awaits SettlePartitions.
func (s *Store) GetUnsettledPartition() (number uint32, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if partitions := s.window.Partitions; len(partitions) > 1 && partitions[len(partitions)-2].End == nil {
		return partitions[len(partitions)-2].Number, true
	}
	return 0, false
}

// ListUnsettledPartitions returns each partition that takes no more appends and awaits SettlePartitions, in ascending order.
func (s *Store) ListUnsettledPartitions() (numbers []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, closed := range s.window.Partitions[:len(s.window.Partitions)-1] {
		if closed.End == nil {
			numbers = append(numbers, closed.Number)
		}
	}
	return numbers
}

// GetHighestBlockHeight returns the height of the highest appended block, finalized or not.
func (s *Store) GetHighestBlockHeight() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	height := s.height
	for _, block := range s.blocks {
		height = max(height, block.height)
	}
	return height
}

// SettlePartitions declares that no future entry or block depends on a record of the partitions up to number.
func (s *Store) SettlePartitions(number uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.window.Partitions = slices.Clone(s.window.Partitions)
	for i := range s.window.Partitions {
		if settled := &s.window.Partitions[i]; settled.Number <= number && settled.End == nil {
			settled.End, settled.Frontier = &Position{s.tree.End(), s.height + 1}, slices.Clone(s.tree.Hashes())
		}
	}
}

// WindowUsage is the state of the hot window.
type WindowUsage struct {
	UsedBytes, LimitBytes uint64
	// PinnedBytes is the part of UsedBytes that cannot be deleted yet.
	PinnedBytes uint64
	// UnsealedBytes is the part of PinnedBytes that a window of any size would have to keep. It omits the sealed data
	// that is pinned only because its partition, whose size depends on the window's, has unsealed data too.
	UnsealedBytes uint64
	// IsFull means that the data which cannot be deleted yet leaves no room for new proposals.
	IsFull bool
	// IsDiskNearlyFull means that the disk has less free space than a reserve file takes. Eviction needs that rest.
	IsDiskNearlyFull bool
	// KeepsIrreplaceable means that only SetIrreplaceableHeight prevents the next eviction. No other validator's window fills then.
	KeepsIrreplaceable bool
	// ReserveBytes is what claims may still add. It leaves room for the blocks of an idle log.
	ReserveBytes uint64
	// NeedsSeal means that the window is full or nearly so, and that the oldest data which cannot be deleted awaits a snapshot or a seal.
	// It also means that the open partition awaits a snapshot.
	NeedsSeal bool
	// FirstIndex is the end of the deleted entries.
	FirstIndex uint64
}

// GetFullBytes returns the PinnedBytes above which the window is full.
func (u WindowUsage) GetFullBytes() uint64 {
	return u.LimitBytes / partitionsPerWindow * admissionThreshold
}

// GetWindowUsage does not block.
func (s *Store) GetWindowUsage() WindowUsage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	partitions, trimmedCount := s.window.Partitions, s.window.countTrimmed()
	pinned := trimmedCount + slices.IndexFunc(partitions[trimmedCount:], func(p partition) bool { return !s.isArchived(p) })
	isBlocked := s.isEvictionSuspended || s.needsTrim(trimmedCount) && !s.isWithinEvictionLimit(*partitions[trimmedCount].End)
	usage := WindowUsage{
		UsedBytes: s.getUsedBytes(trimmedCount), PinnedBytes: s.getUsedBytes(pinned), LimitBytes: s.hotBytes, FirstIndex: s.window.getStartIndex(trimmedCount),
		IsFull: s.exceedsWindow(pinned, admissionThreshold) || isBlocked && s.exceedsWindow(trimmedCount, partitionsPerWindow),
	}
	if oldest := partitions[trimmedCount]; oldest.End != nil && !s.isEvictionSuspended {
		usage.KeepsIrreplaceable = s.isSealed(*oldest.End) && !s.isArchived(oldest) && s.isIrreplaceable(trimmedCount)
	}
	usage.KeepsIrreplaceable = usage.KeepsIrreplaceable || s.awaitsBucket
	usage.IsDiskNearlyFull = s.isDiskNearlyFull
	usage.UnsealedBytes = s.getUnsealedBytes(usage.PinnedBytes)
	usage.ReserveBytes = s.hotBytes - min(usage.PinnedBytes, s.hotBytes)
	if maxBytes := s.hotBytes + s.hotBytes/(2*partitionsPerWindow); isBlocked {
		usage.ReserveBytes = min(usage.ReserveBytes, maxBytes-min(usage.UsedBytes, maxBytes))
	}
	end := partitions[pinned].End
	usage.NeedsSeal = usage.IsFull && pinned == len(partitions)-1 || (usage.IsFull || s.isDiskNearlyFull || s.exceedsWindow(pinned, sealThreshold)) && end != nil && !s.isSealed(*end)
	// A partition ends only with a manifest, which needs a first snapshot. It would otherwise grow until it pins the whole window.
	usage.NeedsSeal = usage.NeedsSeal || s.storedBytes-partitions[len(partitions)-1].FirstByte > s.hotBytes/partitionsPerWindow*3/2
	// Archived data also stays until a snapshot covers it, and the interval of snapshots is not bounded in bytes.
	if uncovered := slices.IndexFunc(partitions[trimmedCount:pinned], func(p partition) bool { return !s.snapshotEnd.contains(*p.End) }); uncovered >= 0 {
		usage.IsFull = usage.IsFull || s.exceedsWindow(trimmedCount+uncovered, partitionsPerWindow)
		usage.NeedsSeal = usage.NeedsSeal || s.exceedsWindow(trimmedCount+uncovered, admissionThreshold)
	}
	return usage
}

// The caller of the following methods, up to findEvictedNode, holds s.mutex.

// isSealed requires a later block or the index, because a segment can end within the entries of its last block.
func (s *Store) isSealed(end Position) bool {
	lowWatermark := s.window.LowWatermark
	return end.Height < lowWatermark.Height || end.Height == lowWatermark.Height && end.Index <= max(lowWatermark.Index, s.archived.Index)
}

func (s *Store) isArchived(p partition) bool {
	return p.End != nil && p.End.Height <= s.window.LowWatermark.Height && s.archived.contains(*p.End)
}

// getUsedBytes returns the size of the partitions from position on, and of the keys and slots that earlier ones must keep.
func (s *Store) getUsedBytes(position int) uint64 {
	startIndex := s.window.getStartIndex(position)
	return s.storedBytes - s.window.Partitions[position].FirstByte + (startIndex-min(startIndex, s.window.LowWatermark.Index))*derivedBytesPerEntry
}

// exceedsWindow reports whether the data from position on exceeds eighthCount eighths of the hot window.
func (s *Store) exceedsWindow(position int, eighthCount uint64) bool {
	return s.getUsedBytes(position) > s.hotBytes/partitionsPerWindow*eighthCount
}

// rotatePartition starts a partition if the last one is large enough.
func (s *Store) rotatePartition() {
	w := &s.window
	if last := w.Partitions[len(w.Partitions)-1]; s.storedBytes-last.FirstByte > s.hotBytes/partitionsPerWindow {
		next := partition{Number: last.Number + 1, FirstSegment: s.log.startSegment(), FirstByte: s.storedBytes}
		w.Partitions = append(slices.Clip(w.Partitions), next)
	}
}

// isRotationOverdue reports whether the open partition cannot wait for the next snapshot. getRotationBudget has no room for a much larger one.
func (s *Store) isRotationOverdue() bool {
	return s.storedBytes-s.window.Partitions[len(s.window.Partitions)-1].FirstByte > s.hotBytes/partitionsPerWindow*5/4
}

func (s *Store) isIrreplaceable(position int) bool {
	return max(s.window.getStart(position).Height, s.archived.Height) < s.irreplaceableHeight
}

func (s *Store) isWithinEvictionLimit(end Position) bool {
	return s.evictionLimit == nil || s.evictionLimit.contains(end)
}

// isTrimDue reports whether the first partition with log segments must lose them.
func (s *Store) isTrimDue() bool {
	position := s.window.countTrimmed()
	end := s.window.Partitions[position].End
	return !s.isEvictionSuspended && s.needsTrim(position) && s.snapshotEnd.contains(*end) && s.isWithinEvictionLimit(*end)
}

// needsTrim reports whether the partition at position is archived and has no room, once the earlier ones are trimmed.
// Above admissionThreshold or the disk limit that includes history which only other validators have archived, unless it is irreplaceable.
func (s *Store) needsTrim(position int) bool {
	oldest := s.window.Partitions[position]
	if oldest.End == nil {
		return false
	}
	isReplaceable := s.isSealed(*oldest.End) && !s.isIrreplaceable(position)
	return s.isArchived(oldest) && s.exceedsWindow(position, evictionThreshold) || isReplaceable && s.exceedsWindow(position, admissionThreshold) ||
		(s.isArchived(oldest) || isReplaceable) && s.exceedsDiskLimit(position)
}

// exceedsDiskLimit reports whether the data from position on leaves too little free space on the disk.
// It is false before the first SetEvictionLimit, so that no early eviction bypasses that limit.
func (s *Store) exceedsDiskLimit(position int) bool {
	return s.evictionLimit != nil && s.getUsedBytes(position) > s.diskLimitBytes
}

// getFileBytes includes the files of trimmed partitions.
func (s *Store) getFileBytes() uint64 {
	w := &s.window
	return s.getUsedBytes(w.countTrimmed()) + w.getTrimmedBytes() - w.RemovedBytes
}

// getReclaimThreshold returns 15/16 of the hot window.
func (s *Store) getReclaimThreshold() uint64 { return s.hotBytes - s.hotBytes/(2*partitionsPerWindow) }

func (s *Store) exceedsReclaimThreshold() bool { return s.getFileBytes() > s.getReclaimThreshold() }

// advanceWindow trims the partitions that captured does not need, and drops the trimmed ones below the low watermark.
func (s *Store) advanceWindow(captured *manifest) {
	w := &s.window
	s.snapshotEnd = captured.getEnd()
	for s.isTrimDue() && w.precedesScan(captured) {
		w.FirstUntrimmed = w.Partitions[w.countTrimmed()+1].Number
	}
	for w.countTrimmed() > 0 && w.LowWatermark.contains(*w.Partitions[0].End) {
		w.Evicted, w.Partitions = w.Partitions[0], w.Partitions[1:]
	}
	w.Skipped = w.filterSkipped(func(end Position) bool { return !w.getStart(w.countTrimmed()).contains(end) })
	captured.Window = *w
	captured.Window.Skipped = w.filterSkipped(captured.getEnd().contains) // A crash undoes a SkipTo that is later than captured.
}

// findEvictedNode returns the hash of node if it is in the frontier of the deleted entries, or nil.
func (s *Store) findEvictedNode(node compact.NodeID) []byte {
	if evicted := s.window.Evicted; evicted.End != nil {
		if position := slices.Index(compact.RangeNodes(0, evicted.End.Index, nil), node); position >= 0 {
			return evicted.Frontier[position]
		}
	}
	return nil
}

// removeEvicted deletes files and keys below the window of previous, the older of the two remaining manifests.
// It spreads the log segments over several snapshots, because deleting gigabytes at once delays the log's syncs.
// The caller holds s.snapshotMutex.
func (s *Store) removeEvicted(previous *manifest) error {
	w := previous.Window
	if endSegment := w.getFirstSegment(); endSegment > s.removedSegmentCount {
		defer s.files.close() // An open descriptor would keep the disk space.
		numbers, err := s.log.directory.listFilesBelow(uint64(endSegment))
		maxCount := minRemovedSegments + 2*int(s.snapshots.current.LogEnd.getSegment()-previous.LogEnd.getSegment())
		if err == nil {
			err = s.log.directory.removeFiles(numbers[:min(len(numbers), maxCount)])
		}
		if err != nil || len(numbers) > maxCount {
			return err
		}
		s.removedSegmentCount = endSegment
		s.mutex.Lock()
		s.window.RemovedBytes = w.getTrimmedBytes()
		s.mutex.Unlock()
	}
	if w.Evicted.End == nil || w.Partitions[0].Number <= s.removedPartitionCount {
		return nil
	}
	defer s.files.close()
	s.removedPartitionCount = w.Partitions[0].Number
	return s.removeDerived(*w.Evicted.End, w.Partitions[0].Number)
}

func (s *Store) removeDerived(end Position, firstPartition uint32) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	firstSlots := [tableCount]uint64{
		entryTable: end.Index, blockTable: end.Height, nodeTable: getNodeSlot(compact.NewNodeID(0, end.Index)),
	}
	for id, firstSlot := range firstSlots {
		numbers, err := s.tables[id].directory.listFilesBelow(firstSlot / slotsPerFile)
		if err == nil {
			err = s.tables[id].directory.removeFiles(numbers)
		}
		if err != nil {
			return err
		}
	}
	if err := s.index.removeBelow(makePartitionKey(firstPartition, indexKey{})); err != nil {
		return fmt.Errorf("delete index keys: %w", err)
	}
	return nil
}

// listFilesBelow returns the numbered files below end, in ascending order.
func (d directory) listFilesBelow(end uint64) ([]uint64, error) {
	names, err := d.fs.List(d.path)
	var numbers []uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil && number < end {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (d directory) removeFiles(numbers []uint64) error {
	for _, number := range numbers {
		if err := d.removeFile(formatFileNumber(number)); err != nil {
			return err
		}
	}
	return nil
}
