package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Entry is an encoded pb.Entry with the digests by which it is found.
type Entry struct {
	Encoded []byte
	// LeafHash is the RFC 6962 leaf hash of Encoded.
	LeafHash          []byte
	ProposalID, KeyID signing.Digest
}

// AppendBlock buffers a block, which need not be finalized. Storing it again is harmless.
func (s *Store) AppendBlock(id signing.Digest, block *pb.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blocks[id] = storedBlock{block.GetHeader().GetHeight(), s.appendMessage(kindBlock, id, block)}
}

// AppendSafety buffers the state that the next Open returns once it is synced.
func (s *Store) AppendSafety(state *pb.SafetyState) {
	encoded := signing.Marshal(state)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.safety = encoded
	s.appendBytes(kindSafety, nil, encoded)
}

// AppendShard buffers a shard. It replaces any earlier shard with the same root.
func (s *Store) AppendShard(shard *pb.Shard) { s.appendShard(shard, false) }

func (s *Store) appendShard(shard *pb.Shard, isCopy bool) {
	root, err := signing.DecodeDigest(shard.GetShardRoot())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.recordFailure(fmt.Errorf("append shard: shard_root: %w", err))
		return
	}
	appended := s.appendMessage(kindShard, root, shard)
	s.putRecordKey(keyShard, root, appended)
	s.recentRecords.putLocation(root, appended)
	if s.appendedRoots != nil && !isCopy {
		s.appendedRoots = append(s.appendedRoots, root)
	}
}

// TakeAppendedShardRoots returns the roots of the calls of AppendShard since its previous call. It does not block.
func (s *Store) TakeAppendedShardRoots() (roots []signing.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	roots, s.appendedRoots = s.appendedRoots, []signing.Digest{}
	return roots
}

// AppendRationale buffers a judge's free text under its digest.
func (s *Store) AppendRationale(digest signing.Digest, text []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	appended := s.appendBytes(kindRationale, digest[:], text)
	s.putRecordKey(keyRationale, digest, appended)
	s.recentRecords.putLocation(digest, appended)
}

// Finalize records the block at height and the entries that its execution appended; they are
// readable at once. A height that is already finalized is ignored. A block that was never appended
// becomes a gap. A firstIndex other than the log size fails the store.
func (s *Store) Finalize(height uint64, blockID signing.Digest, firstIndex uint64, entries []Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height <= s.height {
		return
	}
	if len(entries) > 0 && firstIndex != s.tree.End() {
		s.recordFailure(fmt.Errorf("finalize height %d: firstIndex is %d, expected %d", height, firstIndex, s.tree.End()))
		return
	}
	s.blockGaps.addRange(s.height+1, height)
	if block, isStored := s.blocks[blockID]; isStored {
		s.putLocation(blockTable, height, block.location)
	} else {
		s.blockGaps.addRange(height, height+1)
	}
	s.height = height
	for i := range entries {
		s.putEntry(s.tree.End(), &entries[i])
		s.recordFailure(s.tree.Append(entries[i].LeafHash, s.putNode))
	}
	if len(entries) > 0 {
		s.recordFrontier()
	}
	s.recordSize()
}

// SkipTo moves the store to a peer's snapshot, whose frontier is the compact range [0, logSize).
// The history in between becomes a gap. A crash undoes the move until SaveSnapshot succeeds.
func (s *Store) SkipTo(height, logSize uint64, frontier [][]byte) {
	tree, err := newTree(logSize, frontier)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && (height < s.height || logSize < s.tree.End()) {
		err = fmt.Errorf("store is already at height %d and log size %d", s.height, s.tree.End())
	}
	if err != nil {
		s.recordFailure(fmt.Errorf("skip to height %d and log size %d: %w", height, logSize, err))
		return
	}
	s.blockGaps.addRange(s.height+1, height+1)
	s.entryGaps.addRange(s.tree.End(), logSize)
	s.height = height
	s.setTree(tree)
}

// The caller of each method below holds s.mutex.

func (s *Store) setTree(tree *compact.Range) {
	s.tree = tree
	visitRangeNodes(tree, s.putNode)
	s.recordFrontier()
}

func (s *Store) recordFrontier() { s.frontiers[s.tree.End()] = slices.Clone(s.tree.Hashes()) }

func (s *Store) appendRecord(kind recordKind, appendPayload func([]byte) []byte) location {
	appended := s.log.appendRecord(kind, appendPayload)
	s.storedBytes += uint64(appended.length)
	return appended
}

func (s *Store) appendBytes(kind recordKind, key, content []byte) location {
	return s.appendRecord(kind, func(buffer []byte) []byte { return append(append(buffer, key...), content...) })
}

func (s *Store) appendMessage(kind recordKind, key signing.Digest, message proto.Message) location {
	return s.appendRecord(kind, func(buffer []byte) []byte {
		buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, key[:]...), message)
		s.recordFailure(err)
		return buffer
	})
}

func (s *Store) putEntry(index uint64, entry *Entry) {
	var key [entryKeyBytes]byte
	binary.BigEndian.PutUint64(key[:], index)
	s.putLocation(entryTable, index, s.appendBytes(kindEntry, key[:], entry.Encoded))
	s.putEntryKeys(index, entry)
}

func (s *Store) putEntryKeys(index uint64, entry *Entry) {
	s.putKey(keyProposal, entry.ProposalID, encodeNumber(index))
	s.putKey(keyIdempotency, entry.KeyID, encodeNumber(index))
}

func (s *Store) putRecordKey(kind keyKind, digest signing.Digest, target location) {
	s.putKey(kind, digest, invertAddress(target).encode())
}

func (s *Store) putLocation(table tableID, number uint64, target location) {
	encoded := target.encode()
	s.putSlot(table, number, encoded[:])
}
