package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

var errorCodes = []struct {
	cause error
	code  connect.Code
}{
	{ingress.ErrInvalid, connect.CodeInvalidArgument},
	{ingress.ErrInvalidAction, connect.CodeInvalidArgument},
	{ledger.ErrInvalidClaim, connect.CodeInvalidArgument},
	{ingress.ErrSuperseded, connect.CodeAlreadyExists},
	{ingress.ErrTooLarge, connect.CodeInvalidArgument},
	{ingress.ErrPermission, connect.CodePermissionDenied},
	{ingress.ErrKeyConflict, connect.CodeAlreadyExists},
	{ingress.ErrExpired, connect.CodeFailedPrecondition},
	{ingress.ErrThrottled, connect.CodeAborted},
	{ingress.ErrOverloaded, connect.CodeResourceExhausted},
	{archive.ErrPruned, connect.CodeNotFound},
	{context.DeadlineExceeded, connect.CodeDeadlineExceeded},
}

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// convertError gives err its code. Any other failure, such as a corrupt record, a gap in the history or a
// shutdown, concerns only this validator, so the client is told to try another.
func convertError(err error) error {
	if _, hasCode := errors.AsType[*connect.Error](err); hasCode {
		return err
	}
	if overload, isOverload := errors.AsType[*load.OverloadError](err); isOverload {
		return rpc.NewRetryableError(connect.CodeResourceExhausted, err, overload.RetryAfter)
	}
	if ingress.IsDomainWaiting(err) {
		return rpc.NewRetryableError(connect.CodeUnavailable, err, time.Second)
	}
	for _, mapping := range errorCodes {
		if errors.Is(err, mapping.cause) {
			return connect.NewError(mapping.code, err)
		}
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// wrapHandler converts a handler's error, and charges its response to the caller until it is written.
func (b *readBarrier) wrapHandler(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		// The client decides how long its body takes to arrive after admission.
		if err := getCaller(ctx).checkAccess(ctx); err != nil {
			return nil, convertError(err)
		}
		response, err := next(ctx, request)
		procedure := request.Spec().Procedure
		// A client that was revoked while it waited gets nothing newer, not even in an error. A submitter still gets its own receipt.
		if !isSubmission(procedure) {
			if err := getCaller(ctx).checkAccess(ctx); err != nil {
				return nil, convertError(err)
			}
		}
		if err != nil {
			if err = convertError(err); dependsOnGovernance(procedure, err) {
				err = b.confirmRefusal(ctx, err, getCaller(ctx).state)
			}
			return nil, err
		}
		if err := getCaller(ctx).lease.addBytes(int64(proto.Size(response.Any().(proto.Message)))); err != nil {
			return nil, err
		}
		return response, nil
	}
}
