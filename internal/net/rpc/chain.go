package rpc

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MaxChainLength bounds ConsistencyChain.log_sizes.
const MaxChainLength = 64

// Prefix is the size and the root of the first entries of a log.
type Prefix struct {
	Size uint64
	Root [sha256.Size]byte
}

// Matches reports whether p has the size and the root of checkpoint.
func (p Prefix) Matches(checkpoint *pb.Checkpoint) bool {
	return p.Size == checkpoint.GetLogSize() && string(p.Root[:]) == string(checkpoint.GetLogRoot())
}

var rangeFactory = &compact.RangeFactory{Hash: func(left, right []byte) []byte {
	var node [1 + 2*sha256.Size]byte
	node[0] = rfc6962.RFC6962NodeHashPrefix
	copy(node[1:], left)
	copy(node[1+sha256.Size:], right)
	hash := sha256.Sum256(node[:])
	return hash[:]
}}

// ComputePrefixes returns the root for each size of an untrusted chain. Each prefix extends the earlier ones, so
// a certificate for the last one proves all.
func ComputePrefixes(chain *pb.ConsistencyChain) ([]Prefix, error) {
	sizes, hashes := chain.GetLogSizes(), chain.GetHashes()
	if len(sizes) > MaxChainLength {
		return nil, fmt.Errorf("consistency chain has %d log_sizes, expected at most %d", len(sizes), MaxChainLength)
	}
	tree, prefixes := rangeFactory.NewEmptyRange(0), make([]Prefix, 0, len(sizes))
	for _, size := range sizes {
		if size <= tree.End() {
			return nil, fmt.Errorf("consistency chain has the log size %d, expected more than %d", size, tree.End())
		}
		byteCount := compact.RangeSize(tree.End(), size) * sha256.Size
		if byteCount > len(hashes) {
			return nil, fmt.Errorf("consistency chain lacks hashes for the log size %d", size)
		}
		added, err := rangeFactory.NewRange(
			tree.End(),
			size,
			slices.Collect(slices.Chunk(hashes[:byteCount], sha256.Size)),
		)
		if err != nil {
			return nil, err
		}
		if err := tree.AppendRange(added, nil); err != nil {
			return nil, err
		}
		root, err := tree.GetRootHash(nil)
		if err != nil {
			return nil, err
		}
		prefixes, hashes = append(prefixes, Prefix{size, [sha256.Size]byte(root)}), hashes[byteCount:]
	}
	if len(hashes) > 0 {
		return nil, fmt.Errorf("consistency chain has %d bytes of surplus hashes", len(hashes))
	}
	return prefixes, nil
}

// ListCheckpoints returns the checkpoints in response, without consecutive repetitions.
func ListCheckpoints(response connect.AnyResponse) (checkpoints []*pb.QuorumCertificate) {
	switch message := response.Any().(type) {
	case *pb.ReadLogResponse:
		checkpoints = append(checkpoints, message.GetCheckpoint())
	case interface{ GetCertificate() *pb.Certificate }:
		checkpoints = append(checkpoints, message.GetCertificate().GetCheckpoint())
	case interface{ GetCertificates() []*pb.Certificate }:
		for _, certificate := range message.GetCertificates() {
			checkpoints = append(checkpoints, certificate.GetCheckpoint())
		}
	}
	// No certificate verifies without a checkpoint.
	checkpoints = slices.DeleteFunc(checkpoints, func(signed *pb.QuorumCertificate) bool { return signed == nil })
	return slices.CompactFunc(checkpoints, func(a, b *pb.QuorumCertificate) bool { return proto.Equal(a, b) })
}
