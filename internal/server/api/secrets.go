package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/secrets"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxShortScanBytes is the work of some tens of milliseconds.
	maxShortScanBytes = 1 << 20
	maxLongScans      = 2
	longScanTimeout   = 2 * time.Minute
)

// scanScheduler runs the scans for secrets. Large or compressed evidence waits in a queue of its own,
// in which each client has one turn at a time, so that it delays neither small proposals nor the replica's loop.
type scanScheduler struct {
	shortSlots, longSlots *semaphore.Weighted
	// slotsByClient maps the name of a registered client to a *semaphore.Weighted of size 1.
	slotsByClient sync.Map
}

func newScanScheduler(shortSlots *semaphore.Weighted) *scanScheduler {
	return &scanScheduler{shortSlots: shortSlots, longSlots: semaphore.NewWeighted(maxLongScans)}
}

// scanSubmission also returns the time that a long scan and its queue took, which says nothing about the cluster's load.
func (s *scanScheduler) scanSubmission(ctx context.Context, submission *ingress.Submission, request *pb.SubmitRequest) (longScanTime time.Duration, err error) {
	if !submission.MayBeOrdered() {
		return 0, nil
	}
	err = runInSlot(ctx, s.shortSlots, func() error {
		return secrets.NewScanner(ctx, maxShortScanBytes, 1).ScanProposal(request.GetSignedProposal().GetProposal(), request.GetEvidence())
	})
	if errors.Is(err, secrets.ErrWorkLimit) {
		startedAt := time.Now()
		clientSlot, _ := s.slotsByClient.LoadOrStore(getCaller(ctx).client.Name, semaphore.NewWeighted(1))
		err = runInSlot(ctx, clientSlot.(*semaphore.Weighted), func() error {
			return runInSlot(ctx, s.longSlots, func() error { return runLongScan(ctx, request) })
		})
		longScanTime = time.Since(startedAt)
	}
	if errors.Is(err, secrets.ErrSecret) {
		err = submission.RefuseUnlessDecided(fmt.Errorf("%w: %w", ingress.ErrInvalid, err))
	}
	return longScanTime, err
}

func runLongScan(ctx context.Context, request *pb.SubmitRequest) error {
	ctx, cancel := context.WithTimeout(ctx, longScanTimeout)
	defer cancel()
	scanner := secrets.NewScanner(ctx, math.MaxInt64, runtime.GOMAXPROCS(0)/(maxLongScans+1))
	err := scanner.ScanProposal(request.GetSignedProposal().GetProposal(), request.GetEvidence())
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("scan the evidence for secrets: %w", err)
	}
	return err
}

func runInSlot(ctx context.Context, slots *semaphore.Weighted, task func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return task()
}
