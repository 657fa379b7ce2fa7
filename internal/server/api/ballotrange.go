package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

const maxRangeBlocks = 256

func (s *service) ReadBallots(ctx context.Context, request *pb.ReadBallotsRequest) (*pb.ReadBallotsResponse, error) {
	height, maxCount := request.GetFirstHeight(), uint64(request.GetMaxCount())
	if height == 0 || maxCount == 0 || maxCount > maxRangeBlocks {
		return nil, newError(connect.CodeInvalidArgument, "first_height is %d and max_count is %d, expected at least 1, and 1 to %d", height, maxCount, maxRangeBlocks)
	}
	backend, view, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	finalizedHeight := view.Certificate.GetHeader().GetCheckpoint().GetHeight()
	if height > finalizedHeight {
		return &pb.ReadBallotsResponse{IsLast: true}, nil
	}
	release, err := getCaller(ctx).lease.acquireScanSlot(ctx, declogv1connect.DecisionServiceReadBallotsProcedure)
	if err != nil {
		return nil, err
	}
	defer release()
	response, endHeight := &pb.ReadBallotsResponse{}, min(height+maxCount, finalizedHeight+1)
	var unsent []*pb.Block
	for byteCount := 0; height < endHeight && byteCount < maxRangeBytes; height, unsent = height+1, unsent[1:] {
		if len(unsent) == 0 {
			unsent, err = readHistory(ctx, backend, func(r *archive.Reader) ([]*pb.Block, error) { return r.GetBlocks(height, endHeight) })
			if errors.Is(err, archive.ErrPruned) {
				unsent = []*pb.Block{nil}
			} else if err != nil {
				return nil, fmt.Errorf("read block %d: %w", height, err)
			}
		}
		served := &pb.Payload{Ballots: backend.selectServedBallots(unsent[0])}
		response.Blocks, byteCount = append(response.Blocks, served), byteCount+proto.Size(served)
	}
	response.IsLast = height > finalizedHeight
	return response, nil
}

// selectServedBallots returns no ballot if an attempt has redacted evidence, whose fingerprints it holds.
// Omitting only that ballot would change the positions of the later attempts.
func (b *Backend) selectServedBallots(block *pb.Block) (served []*pb.SignedBallot) {
	isRedacted := func(attempt *pb.Attempt) bool {
		manifestDigest := attempt.GetSignedProposal().GetProposal().GetManifestDigest()
		return b.isWithheld(func(r *storage.Redactions) bool { return r.FindBundle(manifestDigest) != nil })
	}
	for _, signed := range ballot.ListBallots(block) {
		switch body, _ := ballot.Decode(signed); { // A malformed ballot has no body.
		case slices.ContainsFunc(body.GetAttempts(), isRedacted):
			return nil
		case len(body.GetAttempts()) > 0 || len(body.GetStatements()) > 0:
			served = append(served, proto.CloneOf(ballot.StripCiphertexts(signed))) // The copy does not retain the omitted ballots, which no limit counts.
		}
	}
	return served
}
