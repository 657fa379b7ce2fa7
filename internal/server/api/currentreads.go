package api

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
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
		// A proof has only hashes, and a client requests it for an answer that has already passed this check.
		if _, isProof := request.Any().(*pb.ProveConsistencyRequest); isProof && backend.Replica.HasReadLease(lease) {
			return next(ctx, request)
		}
		// Clients send such a lookup for each hint and retry. Unless it finds an entry, it reveals no more than Submit.
		if lookup, _ := request.Any().(*pb.GetDecisionRequest); lookup.GetBeforeSubmit() && backend.Replica.HasReadLease(lease) {
			if response, err := next(ctx, request); err != nil || response.Any().(*pb.GetDecisionResponse).GetCertificate() == nil {
				return response, err
			}
		}
		if backend.Replica.IsReadOnly() {
			return next(ctx, request)
		}
		if isSubmission(request.Spec().Procedure) && backend.Replica.HasReadLease(lease) {
			confirmation := backend.Replica.GetNextConfirmation()
			response, err := next(ctx, request)
			if err != nil || response.Any().(receiptResponse).GetCertificate() == nil {
				return response, err
			}
			if err := b.confirmSubmitter(ctx, backend, lease, confirmation); err != nil {
				return nil, convertError(err)
			}
			return response, nil
		}
		hasPassedBarrier, err := b.confirmConfiguration(ctx, backend, lease)
		if err != nil {
			return nil, err
		}
		if hasPassedBarrier {
			ctx = context.WithValue(ctx, passedBarrierKey{}, true)
		}
		return next(ctx, request)
	}
}

// confirmConfiguration waits for an own ballot or a poll under the lease, or else for a barrier.
func (b *readBarrier) confirmConfiguration(ctx context.Context, backend *Backend, lease time.Duration) (hasPassedBarrier bool, err error) {
	var freshness replica.Freshness
	confirmUnderLease := func() bool {
		if lease > 0 && backend.Replica.HasReadLease(lease) {
			// After an error the freshness is unknown, and the barrier reports the cause.
			freshness = backend.confirmRead(ctx, backend.Replica.ConfirmRead)
		}
		return freshness != replica.FreshnessUnknown
	}
	if confirmUnderLease() {
		return freshness == replica.FreshnessBarrier, nil
	}
	if err = b.waitUntilCurrent(ctx); err == nil || confirmUnderLease() { // The replica may meanwhile have noticed that it is cut off.
		return err == nil || freshness == replica.FreshnessBarrier, nil
	}
	return false, newError(connect.CodeUnavailable, "validator's redactions and revocations may be outdated (%s); "+
		"if the log has lost its quorum for good, restart the validator with --read-only", err.Error())
}

// receiptResponse is the response to a submission.
type receiptResponse interface{ GetCertificate() *pb.Certificate }

// confirmSubmitter returns an error if the caller's access may have been revoked before its request arrived.
// The ballot that orders a new submission completes confirmation, so only a repeated submission waits.
func (b *readBarrier) confirmSubmitter(ctx context.Context, backend *Backend, lease time.Duration, confirmation *replica.Confirmation) error {
	caller := getCaller(ctx)
	if state := confirmation.GetGovernance(); state != nil && slices.ContainsFunc(allowedRoles[caller.procedure], state.Log.FindClientByKey(caller.client.Key.Bytes).HasRole) {
		return nil
	}
	if _, err := b.confirmConfiguration(ctx, backend, lease); err != nil {
		return err
	}
	return caller.checkAccess(ctx)
}

// isSubmission reports whether procedure returns only the receipt of what its request contains.
func isSubmission(procedure string) bool {
	return strings.HasPrefix(procedure, declogv1connect.DecisionServiceSubmitProcedure)
}
