package api

import (
	"context"

	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// barrierMode says when a request passes a read barrier. No mode relies on a clock, because the pause of a machine can stop all of them.
type barrierMode int

const (
	// barrierNone is for a response without an entry, evidence or a rationale.
	barrierNone barrierMode = iota
	// barrierForOldEntry is for a submission. It passes the barrier only if the validator had its entry before the request.
	barrierForOldEntry
	barrierBeforeHandler
)

func selectBarrierMode(request connect.AnyRequest) barrierMode {
	switch request.Spec().Procedure {
	case declogv1connect.DecisionServiceGetStatusProcedure, declogv1connect.DecisionServiceGetEpochsProcedure,
		declogv1connect.DecisionServiceSetFaultsProcedure, declogv1connect.DecisionServiceJudgeCaseProcedure,
		declogv1connect.DecisionServiceProveConsistencyProcedure:
		return barrierNone
	case declogv1connect.DecisionServiceSubmitProcedure, declogv1connect.DecisionServiceSubmitActionProcedure, declogv1connect.DecisionServiceSubmitClaimProcedure:
		return barrierForOldEntry
	case declogv1connect.DecisionServiceGetConfigurationProcedure:
		if !request.Any().(*pb.GetConfigurationRequest).GetRequireCurrent() { // The diagnosis of an outage needs it, like the status.
			return barrierNone
		}
	case declogv1connect.DecisionServiceGetDecisionProcedure:
		if query := request.Any().(*pb.GetDecisionRequest); query.GetBeforeSubmit() && query.GetProposalId() != nil {
			return barrierForOldEntry
		}
	}
	return barrierBeforeHandler
}

// enforceBarrier makes a response obey each revocation and redaction that any validator had finalized before the request.
// It must precede wrapHandler, which checks the caller's roles again. A read-only validator serves its state, however old.
func (b *readBarrier) enforceBarrier(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		mode := selectBarrierMode(request)
		if mode == barrierNone {
			return next(ctx, request)
		}
		backend, view, err := getView(b.config)
		switch {
		case err != nil:
			return nil, convertError(err)
		case backend.Replica.IsReadOnly():
			return next(ctx, request)
		case mode == barrierBeforeHandler:
			if err := b.requireCurrentAccess(ctx); err != nil {
				return nil, err
			}
			return next(context.WithValue(ctx, passedBarrierKey{}, true), request)
		}
		response, err := next(ctx, request)
		if connect.CodeOf(err) == connect.CodeAlreadyExists || err == nil && hasEntryBelow(response.Any(), getLogSize(view)) {
			if err := b.requireCurrentAccess(ctx); err != nil {
				return nil, err
			}
		}
		return response, err
	}
}

// passedBarrierKey marks the context of a request that needs no further barrier.
type passedBarrierKey struct{}

// requireCurrentAccess passes a read barrier, and then checks the caller's key and roles.
func (b *readBarrier) requireCurrentAccess(ctx context.Context) error {
	if err := b.waitUntilCurrent(ctx); err != nil {
		return newError(connect.CodeUnavailable, "validator's redactions and revocations may be outdated (%s); "+
			"if the log has lost its quorum for good, restart the validator with --read-only", err.Error())
	}
	if err := getCaller(ctx).checkAccess(ctx); err != nil {
		return convertError(err)
	}
	return nil
}

func hasEntryBelow(response any, logSize uint64) bool {
	entry := response.(interface{ GetCertificate() *pb.Certificate }).GetCertificate().GetEntry()
	return entry != nil && entry.GetIndex() < logSize
}
