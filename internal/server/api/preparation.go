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

// prepareSubmission reserves capacity for request, encodes it and scans it for secrets.
// queuedAt excludes the time of a long scan, which says nothing about the cluster's load.
func (s *service) prepareSubmission(ctx context.Context, backend *Backend, request *pb.SubmitRequest) (submission *ingress.Submission, queuedAt time.Time, err error) {
	clientName, bundleBytes := getCaller(ctx).client.Name, int64(proto.Size(request.GetEvidence()))
	if err := s.config.checkBundleFits(bundleBytes); err != nil {
		return nil, time.Time{}, err
	}
	runShortScan := func() error { return s.scans.short.scanProposal(ctx, request) }
	// A scan can take seconds, so it precedes the reservation of memory for which other clients' bundles wait.
	if bundleBytes >= load.MinLargeBundleBytes && backend.Replica.GetIngress().HasUndecidedBundle(request) {
		scanErr := s.scans.scanRequest(ctx, clientName, request)
		if scanErr != nil && !errors.Is(scanErr, secrets.ErrSecret) {
			return nil, time.Time{}, scanErr
		}
		runShortScan = func() error { return scanErr }
	}
	reservation, err := s.reserveSubmission(ctx, backend, bundleBytes)
	if err != nil {
		return nil, time.Time{}, err
	}
	queuedAt = time.Now()
	// With a slot for each step, a whole burst would be encoded before its first submission is scanned.
	err = s.scans.short.runTask(ctx, clientName, func() (err error) {
		if bundleBytes < load.MinLargeBundleBytes { // A retry would repeat the upload.
			if err := reservation.Confirm(time.Since(queuedAt)); err != nil {
				return err
			}
		}
		if submission, err = backend.Replica.GetIngress().Prepare(request); err != nil || !submission.MayBeOrdered() {
			return err
		}
		return runShortScan()
	})
	if errors.Is(err, secrets.ErrWorkLimit) {
		startedAt := time.Now()
		err = s.scans.runLongScan(ctx, clientName, request)
		queuedAt = queuedAt.Add(time.Since(startedAt))
	}
	if errors.Is(err, secrets.ErrSecret) {
		err = submission.RefuseUnlessDecided(fmt.Errorf("%w: %w", ingress.ErrInvalid, err))
	}
	if err != nil {
		reservation.Release()
		return nil, time.Time{}, err
	}
	submission.Reservation = reservation
	return submission, queuedAt, nil
}
