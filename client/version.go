package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// ErrOldValidator means that more validators than may lie run a release before 0.4. They may have acted on the request.
var ErrOldValidator = errors.New("validator runs an earlier release")

// checkValidatorVersion is the interceptor that states the client's version, and discards the answers of a validator
// that is too old.
func checkValidatorVersion(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		request.Header().Set(rpc.ProtocolVersionHeader, strconv.Itoa(signing.ProtocolVersion))
		response, err := next(ctx, request)
		var header http.Header
		if failure, hasCode := errors.AsType[*connect.Error](err); hasCode && connect.IsWireError(err) {
			header = failure.Meta()
		} else if err == nil {
			header = response.Header()
		}
		// A validator of another log states no version.
		if header == nil || connect.CodeOf(err) == connect.CodeUnavailable {
			return response, err
		}
		procedure, version := request.Spec().Procedure, header.Get(rpc.ProtocolVersionHeader)
		if err := rpc.CheckVersion(procedure, "validator", version, rpc.MinValidatorVersion); err != nil {
			return nil, &unverifiedError{
				kind: ErrOldValidator,
				text: fmt.Sprintf("%v, or serve its data with the current release", err),
			}
		}
		return response, markUnknownSalt(request, version, err)
	}
}

// explainDiscardedFields adds the cause to the refusal of action by a validator before version 6,
// which discards the fields of that version and then reports an invalid signature.
func explainDiscardedFields(err error, action *pb.Action) error {
	failure, hasCode := errors.AsType[*connect.Error](err)
	if !hasCode || !slices.ContainsFunc(action.GetChange().GetOperations(), governance.HasVersion6Field) {
		return err
	}
	version, parseErr := strconv.Atoi(failure.Meta().Get(rpc.ProtocolVersionHeader))
	if parseErr != nil || version >= 6 || !slices.Contains(refusalCodes, failure.Code()) {
		return err
	}
	return connect.NewWireError(failure.Code(), fmt.Errorf("the action's profile or draw needs protocol version 6, "+
		"and the validator has version %d; draft and sign it with the command of the validators' release: %s",
		version, failure.Message()))
}

var refusalCodes = []connect.Code{connect.CodeInvalidArgument, connect.CodePermissionDenied}
