package client

import (
	"context"
	"math"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// enforceReadBarrier repeats a request that a validator of protocol version 2 has answered without its read barrier.
func enforceReadBarrier(key stubKey) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err != nil || !needsReadBarrier(request) || response.Header().Get(rpc.ProtocolVersionHeader) != "" {
				return response, err
			}
			// Version 2 passes the barrier before it answers not_found or permission_denied.
			_, err = key.loadStub().GetDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: math.MaxInt64}})
			switch code := connect.CodeOf(err); {
			case err == nil:
				return nil, newVerificationError("GetDecision succeeded for index %d, expected not_found", int64(math.MaxInt64))
			case code == connect.CodeNotFound || code == connect.CodePermissionDenied:
				return next(ctx, request)
			default:
				return nil, err
			}
		}
	}
}

// needsReadBarrier reports whether request passes the read barrier only from protocol version 3 on.
func needsReadBarrier(request connect.AnyRequest) bool {
	switch message := request.Any().(type) {
	case *pb.SearchRequest:
		return message.GetEndIndex() == 0
	case interface{ GetRequireCurrent() bool }:
		return message.GetRequireCurrent()
	default:
		return false
	}
}
