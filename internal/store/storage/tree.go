package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var rangeFactory = &compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}

func hashLeaf(encodedEntry []byte) []byte { return rfc6962.DefaultHasher.HashLeaf(encodedEntry) }

// newRange returns the compact range [first, end). It does not modify hashes.
func newRange(first, end uint64, hashes [][]byte) (*compact.Range, error) {
	for i, hash := range hashes {
		if len(hash) != sha256.Size {
			return nil, fmt.Errorf("hash %d has %d bytes, expected %d", i, len(hash), sha256.Size)
		}
	}
	return rangeFactory.NewRange(first, end, slices.Clone(hashes))
}

func newTree(logSize uint64, frontier [][]byte) (*compact.Range, error) {
	return newRange(0, logSize, frontier)
}

func computeRoot(logSize uint64, frontier [][]byte) ([]byte, error) {
	tree, err := newTree(logSize, frontier)
	if err != nil {
		return nil, err
	}
	return tree.GetRootHash(nil)
}

// getLastLeaf returns the index of the entry that completes node. Repairing that entry rewrites the node.
func getLastLeaf(node compact.NodeID) uint64 {
	_, end := node.Coverage()
	return end - 1
}

// getNodeSlot numbers nodes in post-order, the order in which appends complete them.
func getNodeSlot(node compact.NodeID) uint64 {
	leaf := getLastLeaf(node)
	return 2*leaf - uint64(bits.OnesCount64(leaf)) + uint64(node.Level)
}

// putNode queues a node. The caller holds s.mutex.
func (s *Store) putNode(node compact.NodeID, hash []byte) {
	s.putSlot(nodeTable, getNodeSlot(node), hash)
}

// visitRangeNodes visits the subtree roots of a compact range.
func visitRangeNodes(subtrees *compact.Range, visit compact.VisitFn) {
	for i, node := range compact.RangeNodes(subtrees.Begin(), subtrees.End(), nil) {
		visit(node, subtrees.Hashes()[i])
	}
}

func (s *Store) readNodes(nodes []compact.NodeID) ([][]byte, error) {
	hashes := make([][]byte, len(nodes))
	for i, node := range nodes {
		var err error
		if hashes[i], err = s.readNode(node); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// readNode registers the loss of a node as a gap at the entry whose repair rewrites it. If the entry that completes
// the node is archived, that is the first required entry, whose repair stores its frontier.
func (s *Store) readNode(node compact.NodeID) ([]byte, error) {
	readHash := func() ([]byte, error) {
		hash, err := s.readSlot(nodeTable, getNodeSlot(node))
		if err == nil {
			return hash, nil
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if hash = s.findEvictedNode(node); hash == nil {
			return nil, fmt.Errorf("tree level %d: %w", node.Level, err)
		}
		return hash, nil
	}
	hash, err := readOrRegisterLoss(s, entryTable, getLastLeaf(node), readHash)
	if !errors.Is(err, ErrArchived) {
		return hash, err
	}
	if first := s.GetFirstRequiredIndex(); first < s.GetLogSize() && slices.Contains(compact.RangeNodes(0, first, nil), node) {
		return readOrRegisterLoss(s, entryTable, first, readHash)
	}
	return nil, err
}

// GetNodes returns the hashes of tree nodes.
func (s *Store) GetNodes(nodes []compact.NodeID) ([][]byte, error) {
	return runRead(s, func() ([][]byte, error) {
		for _, node := range nodes {
			if err := s.checkLogSize(getLastLeaf(node) + 1); err != nil {
				return nil, err
			}
		}
		return s.readNodes(nodes)
	})
}

// GetRoot returns the root of the first logSize entries.
func (s *Store) GetRoot(logSize uint64) ([]byte, error) {
	frontier, err := s.GetNodes(compact.RangeNodes(0, logSize, nil))
	if err != nil {
		return nil, err
	}
	return computeRoot(logSize, frontier)
}

func (s *Store) checkLogSize(logSize uint64) error {
	if _, storedSize := s.getProgress(); logSize > storedSize {
		return fmt.Errorf("%w: log size %d exceeds the stored size %d", ErrNotFound, logSize, storedSize)
	}
	return nil
}

// GetEntryRange returns the result of GetEntries, limited to logSize, with the hashes that connect
// it to the root of the tree of logSize entries.
func (s *Store) GetEntryRange(first, maxCount uint64, maxBytes int, logSize uint64) (*pb.EntryRange, error) {
	return runRead(s, func() (*pb.EntryRange, error) {
		err := s.checkLogSize(logSize)
		if err != nil {
			return nil, err
		}
		if first >= logSize {
			return nil, fmt.Errorf("%w: entry %d, log size is %d", ErrNotFound, first, logSize)
		}
		result := &pb.EntryRange{FirstIndex: first}
		if result.Entries, err = s.readEntries(first, min(maxCount, logSize-first), maxBytes); err != nil {
			return nil, err
		}
		if result.LeftHashes, err = s.readNodes(compact.RangeNodes(0, first, nil)); err != nil {
			return nil, err
		}
		end := first + uint64(len(result.Entries))
		if result.RightHashes, err = s.readNodes(compact.RangeNodes(end, logSize, nil)); err != nil {
			return nil, err
		}
		return result, nil
	})
}
