package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (s *service) GetEpochs(ctx context.Context, request *pb.GetEpochsRequest) (*pb.EpochChain, error) {
	proofs := s.config.Log.ListEpochProofs()
	// A client needs the later proofs to accept the TLS key. A peer would leave the epoch of its backup.
	if latest := s.config.LatestLog; latest != nil && getCaller(ctx).client.Name != "" {
		proofs = latest.ListEpochProofs()
	}
	proofs = proofs[min(max(request.GetKnownEpoch(), genesis.Epoch)-genesis.Epoch, uint64(len(proofs))):]
	return &pb.EpochChain{Proofs: proofs[:min(len(proofs), rpc.MaxEpochsPerResponse)]}, nil
}

// attachEpochs makes each certificate verifiable from genesis, unless the caller says that it keeps the proofs itself.
func attachEpochs(log *genesis.Log) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err == nil && request.Header().Get(rpc.EpochHeader) == "" {
				rpc.AttachEpochs(log.ListEpochProofs(), response)
			}
			return response, err
		}
	}
}
