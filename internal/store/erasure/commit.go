package erasure

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// CommitShards gives shards with arbitrary data a root and valid proofs, as a faulty validator can.
func CommitShards(dataSize uint64, shards []*pb.Shard) *pb.Encoding {
	var commitment tree
	for index, shard := range shards {
		commitment.nodes = append(commitment.nodes, hashLeaf(dataSize, index, shard.GetData()))
	}
	commitment.hashLevels()
	root := commitment.getRoot()
	for index, shard := range shards {
		shard.ShardRoot, shard.Proof = root[:], commitment.buildProof(index)
	}
	return &pb.Encoding{ShardRoot: root[:], PackedSize: dataSize}
}
