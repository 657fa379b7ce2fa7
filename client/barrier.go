package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ErrOldValidator means that more validators than may lie run a release that cannot answer the call reliably.
var ErrOldValidator = errors.New("validator runs an earlier release")

func newOldValidatorError(missingAbility string) error {
	return &unverifiedError{kind: ErrOldValidator, text: fmt.Sprintf("%v, which cannot %s; upgrade it, or serve its data with the current release", ErrOldValidator, missingAbility)}
}

// refuseOldValidators is the interceptor that discards the unproven answers of a validator before protocol version 3,
// which may give them without a read barrier.
func refuseOldValidators(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if isUnprovenAnswer(request, err) && getAnswerHeader(response, err).Get(rpc.ProtocolVersionHeader) == "" {
			return nil, newOldValidatorError("confirm that it is up to date")
		}
		return response, err
	}
}

func getAnswerHeader(response connect.AnyResponse, err error) http.Header {
	if failure, hasCode := errors.AsType[*connect.Error](err); hasCode {
		return failure.Meta()
	}
	return response.Header()
}

// isUnprovenAnswer reports whether the answer to request, whose error is err, states that something is absent or current.
// No certificate can prove that, so it relies on the validator's read barrier.
func isUnprovenAnswer(request connect.AnyRequest, err error) bool {
	switch message := request.Any().(type) {
	case *pb.GetDecisionRequest:
		return connect.CodeOf(err) == connect.CodeNotFound && !message.GetAllowStale()
	case *pb.SearchRequest:
		return err == nil && message.GetEndIndex() == 0
	case interface{ GetRequireCurrent() bool }:
		return err == nil && message.GetRequireCurrent()
	default:
		return false
	}
}
