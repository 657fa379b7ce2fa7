package storage

import (
	"fmt"

	"github.com/transparency-dev/merkle/compact"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// RepairEntries stores entries, their index keys and every tree node that they complete, and removes
// them from the gaps. The caller has verified entryRange against the root at logSize. Entries beyond
// the store's log size are ignored. The gap can reappear after a crash before the next SaveSnapshot.
func (s *Store) RepairEntries(entryRange *pb.EntryRange, logSize uint64) error {
	return s.runWrite(func() error {
		first := entryRange.GetFirstIndex()
		entries, nodes, err := expandEntryRange(entryRange, logSize)
		if err != nil {
			return fmt.Errorf("repair entries from index %d at log size %d: %w", first, logSize, err)
		}
		s.mutex.Lock()
		end := min(first+uint64(len(entries)), s.tree.End())
		for index := first; index < end; index++ {
			s.putEntry(index, &entries[index-first])
		}
		for _, node := range nodes {
			s.putNode(node.id, node.hash)
		}
		s.entryGaps.removeRange(first, end)
		s.mutex.Unlock()
		return s.writeBuffered()
	})
}

type treeNode struct {
	id   compact.NodeID
	hash []byte
}

// expandEntryRange decodes the entries and returns all tree nodes that the range contains or implies.
// Those outside the entries let the store prove them while their neighbours are still missing.
func expandEntryRange(entryRange *pb.EntryRange, logSize uint64) ([]Entry, []treeNode, error) {
	first := entryRange.GetFirstIndex()
	tree, err := newTree(first, entryRange.GetLeftHashes())
	if err != nil {
		return nil, nil, fmt.Errorf("left_hashes: %w", err)
	}
	right, err := newRange(first+uint64(len(entryRange.GetEntries())), logSize, entryRange.GetRightHashes())
	if err != nil {
		return nil, nil, fmt.Errorf("right_hashes: %w", err)
	}
	var nodes []treeNode
	addNode := func(node compact.NodeID, hash []byte) {
		nodes = append(nodes, treeNode{node, hash})
	}
	visitRangeNodes(tree, addNode)
	visitRangeNodes(right, addNode)
	entries := make([]Entry, len(entryRange.GetEntries()))
	for i, encoded := range entryRange.GetEntries() {
		if entries[i], err = decodeEntry(encoded); err != nil {
			return nil, nil, err
		}
		if err := tree.Append(entries[i].LeafHash, addNode); err != nil {
			return nil, nil, err
		}
	}
	err = tree.AppendRange(right, addNode)
	return entries, nodes, err
}

func decodeEntry(encoded []byte) (Entry, error) {
	decoded := &pb.Entry{}
	if err := signing.Unmarshal(encoded, decoded); err != nil {
		return Entry{}, fmt.Errorf("decode entry: %w", err)
	}
	id, keyID := signing.IdentifyEntry(decoded)
	return Entry{encoded, hashLeaf(encoded), id, keyID}, nil
}

// RepairBlocks stores finalized blocks that the caller has verified, in any order, and removes them
// from the gaps. Blocks above the finalized height are ignored.
func (s *Store) RepairBlocks(blocks []*pb.Block) error {
	return s.runWrite(func() error {
		for _, block := range blocks {
			id, height := signing.HashBlockHeader(block.GetHeader()), block.GetHeader().GetHeight()
			s.mutex.Lock()
			if height <= s.height {
				s.putLocation(blockTable, height, s.appendMessage(kindBlock, id, block))
				s.blockGaps.removeRange(height, height+1)
			}
			s.mutex.Unlock()
		}
		return s.writeBuffered()
	})
}
