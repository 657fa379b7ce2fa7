package api

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// enforceReadLease must precede wrapHandler, which then checks the caller's roles under a state that the lease covers.
func (b *readBarrier) enforceReadLease(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := b.requireReadLease(ctx, request); err != nil {
			return nil, convertError(err)
		}
		return next(ctx, request)
	}
}

// requireReadLease returns nil if the validator has the lease that request needs, or else passes a read barrier.
func (b *readBarrier) requireReadLease(ctx context.Context, request connect.AnyRequest) error {
	duration, isRequired := selectReadLease(request, cmp.Or(b.config.EntryLease, governance.MaxEntryLease))
	if !isRequired {
		return nil
	}
	backend, _, err := getView(b.config)
	if err != nil || backend.Replica.HasReadLease(duration) {
		return err
	}
	if err := b.waitUntilCurrent(ctx); err != nil {
		return newError(connect.CodeUnavailable, "validator's redactions and revocations may be outdated by over %v (%s); "+
			"if the log has lost its quorum for good, restart the validator with --read-only", duration, err.Error())
	}
	return nil
}

// selectReadLease returns the lease that request needs. A procedure that it does not list needs entryLease.
func selectReadLease(request connect.AnyRequest, entryLease time.Duration) (duration time.Duration, isRequired bool) {
	evidenceLease := min(governance.EvidenceLease, entryLease)
	switch request.Spec().Procedure {
	case declogv1connect.DecisionServiceGetStatusProcedure, declogv1connect.DecisionServiceGetEpochsProcedure,
		declogv1connect.DecisionServiceSetFaultsProcedure, declogv1connect.DecisionServiceJudgeCaseProcedure:
		return 0, false // These return no entry, and the diagnosis and repair of an outage need the first three.
	case declogv1connect.DecisionServiceGetEvidenceProcedure, declogv1connect.DecisionServiceGetRationaleProcedure:
		return evidenceLease, true
	case declogv1connect.DecisionServiceGetDecisionProcedure:
		if request.Any().(*pb.GetDecisionRequest).GetFull() {
			return evidenceLease, true
		}
	}
	return entryLease, true
}
