package api

import (
	"context"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/schema"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkSubmissionVersion returns the interceptor that refuses a submission before its admission, if the ledger would
// skip it for a field of a later protocol version, or if its client could not verify the receipt.
func checkSubmissionVersion(log *genesis.Log) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			var ordered proto.Message
			switch message := request.Any().(type) {
			case *pb.SubmitRequest:
				ordered = message.GetSignedProposal()
			case *pb.SubmitActionRequest:
				ordered = message.GetSignedAction()
			case *pb.SubmitClaimRequest:
				ordered = message.GetSignedClaim()
			default:
				return next(ctx, request)
			}
			clientVersion, _ := strconv.ParseUint(getClientVersion(request.Header()), 10, 32) // The admission has parsed it.
			err := log.CheckVerifierVersion(uint32(clientVersion))
			if err == nil {
				err = schema.CheckMessage(log.Committee.GetVersion(), ordered)
			}
			if err != nil {
				return nil, newError(connect.CodeInvalidArgument, "nothing was submitted, because %w", err)
			}
			return next(ctx, request)
		}
	}
}
