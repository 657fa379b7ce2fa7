package api

import (
	"cmp"
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// selectReadLease returns the age up to which the validator's state suffices for request. Redactable content gets 0,
// and so always a read barrier, because the pause of a machine can stop every clock that would end a lease.
func selectReadLease(request connect.AnyRequest, entryLease time.Duration) (lease time.Duration, isRequired bool) {
	switch request.Spec().Procedure {
	case declogv1connect.DecisionServiceGetStatusProcedure, declogv1connect.DecisionServiceGetEpochsProcedure,
		declogv1connect.DecisionServiceSetFaultsProcedure, declogv1connect.DecisionServiceJudgeCaseProcedure:
		return 0, false // These return no entry, and the diagnosis and repair of an outage need the first three.
	case declogv1connect.DecisionServiceGetConfigurationProcedure: // The diagnosis needs it too.
		return entryLease, request.Any().(*pb.GetConfigurationRequest).GetRequireCurrent()
	case declogv1connect.DecisionServiceGetEvidenceProcedure, declogv1connect.DecisionServiceGetRationaleProcedure,
		declogv1connect.DecisionServiceGetEvidenceBatchProcedure, declogv1connect.DecisionServiceReadBallotsProcedure:
		return 0, true
	case declogv1connect.DecisionServiceGetDecisionProcedure:
		if request.Any().(*pb.GetDecisionRequest).GetFull() {
			return 0, true
		}
	}
	return entryLease, true
}

// passedBarrierKey marks the context of a request that needs no further barrier.
type passedBarrierKey struct{}

// enforceFreshness delays a request until the validator knows the redactions and revocations that concern it, unless it is read-only.
// It must precede wrapHandler, which then checks the caller's roles again.
func (b *readBarrier) enforceFreshness(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		lease, isRequired := selectReadLease(request, cmp.Or(b.config.EntryLease, governance.MaxEntryLease))
		if !isRequired {
			return next(ctx, request)
		}
		backend, _, err := getView(b.config)
		if err != nil {
			return nil, convertError(err)
		}
		// Clients send such a lookup for each hint and retry. Unless it finds an entry, it reveals no more than Submit.
		if lookup, _ := request.Any().(*pb.GetDecisionRequest); lookup.GetBeforeSubmit() && backend.Replica.HasReadLease(lease) {
			if response, err := next(ctx, request); err != nil || response.Any().(*pb.GetDecisionResponse).GetCertificate() == nil {
				return response, err
			}
		}
		mayOmitBarrier := func() bool {
			return lease > 0 && backend.Replica.HasReadLease(lease) && (isSubmission(request.Spec().Procedure) || pollConfiguration(ctx, backend))
		}
		if backend.Replica.IsReadOnly() || mayOmitBarrier() {
			return next(ctx, request)
		}
		if err = b.waitUntilCurrent(ctx); err == nil {
			return next(context.WithValue(ctx, passedBarrierKey{}, true), request)
		}
		if mayOmitBarrier() { // The replica has meanwhile noticed that it is cut off.
			return next(ctx, request)
		}
		return nil, newError(connect.CodeUnavailable, "validator's redactions and revocations may be outdated (%s); "+
			"if the log has lost its quorum for good, restart the validator with --read-only", err.Error())
	}
}

// isSubmission reports whether procedure returns only the receipt of what its request contains.
func isSubmission(procedure string) bool {
	return strings.HasPrefix(procedure, declogv1connect.DecisionServiceSubmitProcedure)
}

func pollConfiguration(ctx context.Context, backend *Backend) bool {
	isCurrent, err := callOnLoop(ctx, backend, func(done func(bool, error)) {
		backend.Replica.PollConfiguration(func(isCurrent bool) { done(isCurrent, nil) })
	})
	return isCurrent && err == nil
}
