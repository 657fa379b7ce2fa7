package ballot

import (
	"slices"

	legacy "github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	"github.com/pilgrim-cloud/declog/internal/legacy/rules"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ListBallots returns the ballots of a block, and none for a malformed payload. It omits those that only a later
// version can decode, because the ledger skipped them and gave their attempts no positions.
func ListBallots(block *pb.Block) []*pb.SignedBallot {
	ballots, _ := DecodePayload(block.GetHeader().GetVersion(), block.GetPayload())
	if version := block.GetHeader().GetVersion(); version != 0 && version <= rules.LastVersion {
		return slices.DeleteFunc(ballots, func(signed *pb.SignedBallot) bool { return !legacy.IsWellFormed(signed, version) })
	}
	return ballots
}
