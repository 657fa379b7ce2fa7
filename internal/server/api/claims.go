package api

import (
	"context"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (s *service) SubmitClaim(ctx context.Context, request *pb.SubmitClaimRequest) (*pb.SubmitClaimResponse, error) {
	backend, _, err := getView(s.config)
	if err != nil {
		return nil, err
	}
	claim, err := backend.Replica.GetClaimSubmitter().PrepareClaim(request.GetSignedClaim())
	if err != nil {
		return nil, err
	}
	index, err := callOnLoop(ctx, backend, func(done func(uint64, error)) { backend.Replica.GetClaimSubmitter().SubmitClaim(claim, done) })
	if err != nil {
		return nil, err
	}
	certificate, err := s.waitForReceipt(ctx, index)
	return &pb.SubmitClaimResponse{Certificate: certificate}, err
}
