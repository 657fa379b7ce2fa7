package storage

import "github.com/pilgrim-cloud/declog/signing"

// HasRecentShard reports whether this Store has lately appended a shard whose root begins like root.
// It reads no file, so the shard may be unsynced or damaged.
func (s *Store) HasRecentShard(root signing.Digest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isRecent := s.recentRecords.findLocation(root)
	return isRecent
}
