package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/secrets"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// prepareSubmission waits until the request's permit starts, encodes the request and scans it for secrets unless its sender has.
func (s *service) prepareSubmission(ctx context.Context, backend *Backend, request *pb.SubmitRequest) (*ingress.Submission, error) {
	clientName, bundleBytes := getCaller(ctx).client.Name, int64(proto.Size(request.GetEvidence()))
	if err := s.config.checkBundleFits(bundleBytes); err != nil {
		return nil, err
	}
	runShortScan := func() error { return s.scans.short.scanProposal(ctx, request) }
	// The scan protects a sender from its own mistakes. One that lies here could also encrypt its secret.
	if request.GetScannedRulesId() == secrets.RulesID {
		runShortScan = func() error { return nil }
	} else if bundleBytes >= load.MinLargeBundleBytes && backend.Replica.GetIngress().HasUndecidedBundle(request) {
		// A scan can take seconds, so it precedes the reservation of memory for which other clients' bundles wait.
		scanErr := s.scans.scanRequest(ctx, clientName, request)
		if scanErr != nil && !errors.Is(scanErr, secrets.ErrSecret) {
			return nil, scanErr
		}
		runShortScan = func() error { return scanErr }
	}
	permit, err := waitForPermit(ctx, backend, bundleBytes)
	if err != nil {
		return nil, err
	}
	submission, err := backend.Replica.GetIngress().Prepare(request)
	if err == nil && submission.MayBeOrdered() {
		err = runShortScan()
	}
	if permit.FinishPreparation(submission.GetEvaluationBytes()); errors.Is(err, secrets.ErrWorkLimit) {
		// The scan's time says nothing about the cluster, and must not hold the window. Submit acquires another permit.
		permit.Release()
		permit, err = nil, s.scans.runLongScan(ctx, clientName, request)
	}
	if errors.Is(err, secrets.ErrSecret) {
		submission.RefuseUnlessDecided(fmt.Errorf("%w: %w", ingress.ErrInvalid, err))
		err = nil
	}
	if err != nil {
		permit.Release()
		return nil, err
	}
	submission.Permit = permit
	return submission, nil
}

// waitForPermit returns a permit that has started.
func waitForPermit(ctx context.Context, backend *Backend, bundleBytes int64) (*load.Permit, error) {
	started := make(chan error, 1)
	permit, err := backend.Replica.GetIngress().AcquirePermit(getCaller(ctx).client.Name, bundleBytes, getRemainingTime(ctx), func(err error) { started <- err })
	if err != nil {
		return nil, err
	}
	select {
	case err = <-started:
	case <-backend.Stopped:
		err = errStopped
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		permit.Release()
		return nil, err
	}
	return permit, nil
}

// getRemainingTime returns the time until the timeout that the client has sent with its request, or until maxRequestTime.
func getRemainingTime(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return max(time.Until(deadline), 0)
	}
	return load.NoTimeout
}
