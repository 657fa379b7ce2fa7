package storage

import (
	"errors"
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
)

// CopyShardsForward appends again each intact shard of roots, and each queued rationale, that is in the closed partitions up to number.
// It copies nothing, and returns false, while those shards exceed getCopyBudget and getRotationBudget. roots has all pending shards. The originals stay until a later seal and two
// snapshots, so the copies of a backlog would fill the disk. The caller tries again once fewer roots are pending.
func (s *Store) CopyShardsForward(number uint32, roots []signing.Digest) (isCopied bool, err error) {
	s.mutex.Lock()
	next := s.window.Partitions[number+1-s.window.Partitions[0].Number]
	s.mutex.Unlock()
	var copied []signing.Digest
	var copiedBytes, pendingBytes uint64
	for _, root := range roots {
		stored, err := s.locateShard(root)
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) {
			continue
		} else if err != nil {
			return false, err
		}
		if pendingBytes += uint64(stored.length); stored.address.getSegment() < next.FirstSegment {
			copied, copiedBytes = append(copied, root), copiedBytes+uint64(stored.length)
		}
	}
	s.mutex.Lock()
	if copiedBytes > max(s.getCopyBudget(next), s.getRotationBudget(next, pendingBytes)) {
		s.mutex.Unlock()
		return false, nil
	}
	s.copyQueuedRationalesForward(next.FirstSegment)
	s.copyCastVotesForward(next.FirstSegment)
	s.mutex.Unlock()
	for _, root := range copied {
		if shard, err := s.GetShard(root); err == nil {
			s.appendShard(shard, true)
		} else if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCorrupt) {
			return false, err
		}
	}
	return true, nil
}

// getCopyBudget returns the bytes that may be copied to settle the partitions before next. The copies may take half of what
// they free, and must leave the files below the threshold at which space is reclaimed. The partition that is evicted next may exceed
// that by a 16th of the window, because one slow decision would otherwise keep a full window full. The caller holds s.mutex.
func (s *Store) getCopyBudget(next partition) uint64 {
	unsettledBytes := uint64(0)
	for _, earlier := range s.window.Partitions {
		if earlier.Number < next.Number && earlier.End == nil {
			unsettledBytes = max(unsettledBytes, next.FirstByte-earlier.FirstByte)
		}
	}
	freeBytes := s.getReclaimThreshold() - min(s.getFileBytes(), s.getReclaimThreshold())
	if s.window.Partitions[s.window.countTrimmed()].End == nil {
		freeBytes = max(freeBytes, s.hotBytes-s.getReclaimThreshold())
	}
	return min(unsettledBytes/2, freeBytes)
}

// getRotationBudget returns the bytes that may be copied to evict the oldest partition alone, however little that frees. A backlog that does not fit
// twice thus moves behind the decided history, one partition at a time. That must free an eighth of the window in the end, and
// the files must stay within 17/16 of it. The caller holds s.mutex.
func (s *Store) getRotationBudget(next partition, pendingBytes uint64) uint64 {
	position, eighthBytes := s.window.countTrimmed(), s.hotBytes/partitionsPerWindow
	if s.window.Partitions[position].Number+1 != next.Number || s.isEvictionSuspended || !s.exceedsWindow(position, evictionThreshold) ||
		s.getUsedBytes(position) < pendingBytes+eighthBytes {
		return 0
	}
	maxBytes := s.hotBytes + eighthBytes/2
	return maxBytes - min(s.getFileBytes(), maxBytes)
}

// IsShardUnsettled reports whether the latest copy of a shard is known to be in a partition that awaits SettlePartitions, or in the open one.
func (s *Store) IsShardUnsettled(root signing.Digest) bool {
	stored, err := s.locateShard(root)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := slices.IndexFunc(s.window.Partitions, func(p partition) bool { return p.End == nil })
	return err == nil && stored.address.getSegment() >= s.window.Partitions[first].FirstSegment
}

// locateShard returns the location of the latest copy of a shard.
func (s *Store) locateShard(root signing.Digest) (location, error) {
	return runRead(s, func() (location, error) {
		s.mutex.Lock()
		recent, isRecent := s.recentRecords.findLocation(root)
		s.mutex.Unlock()
		if isRecent {
			return recent, nil
		}
		value, err := s.findKey(keyShard, root)
		return invertAddress(decodeLocation(value[:])), err
	})
}
