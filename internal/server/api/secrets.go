package api

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxShortScanBytes is the work of a few milliseconds.
	maxShortScanBytes = 1 << 20
	maxLongScans      = 2
)

// scanScheduler runs the scans for secrets. One that exceeds maxShortScanBytes restarts in the long queue,
// so that large evidence delays neither smaller proposals nor the replica's loop. A long scan needs no timeout,
// because its work and its memory are linear in the size of the bundle.
type scanScheduler struct{ short, long *scanQueue }

func newScanScheduler(shortSlotCount int64) *scanScheduler {
	return &scanScheduler{
		short: &scanQueue{slots: semaphore.NewWeighted(shortSlotCount), clientSlotCount: shortSlotCount / 2, maxWorkBytes: maxShortScanBytes, workerCount: 1},
		long: &scanQueue{
			slots: semaphore.NewWeighted(maxLongScans), clientSlotCount: 1, maxWorkBytes: math.MaxInt64, workerCount: runtime.GOMAXPROCS(0) / (maxLongScans + 1),
		},
	}
}

func (s *scanScheduler) scanRequest(ctx context.Context, clientName string, request *pb.SubmitRequest) error {
	err := s.short.runTask(ctx, clientName, func() error { return s.short.scanProposal(ctx, request) })
	if errors.Is(err, secrets.ErrWorkLimit) {
		return s.runLongScan(ctx, clientName, request)
	}
	return err
}

// runLongScan finishes a scan that has begun although ctx ends. A client can cancel a silent request sooner,
// and its retry then finds the clean items in the scanner's cache.
func (s *scanScheduler) runLongScan(ctx context.Context, clientName string, request *pb.SubmitRequest) error {
	return s.long.runTask(ctx, clientName, func() error { return s.long.scanProposal(context.WithoutCancel(ctx), request) })
}

// scanQueue lets each client hold or wait for clientSlotCount of its slots.
type scanQueue struct {
	slots *semaphore.Weighted
	// slotsByClient maps the name of a registered client to a *semaphore.Weighted of size clientSlotCount.
	slotsByClient                 sync.Map
	clientSlotCount, maxWorkBytes int64
	workerCount                   int
}

func (q *scanQueue) scanProposal(ctx context.Context, request *pb.SubmitRequest) error {
	return secrets.NewScanner(ctx, q.maxWorkBytes, q.workerCount).ScanProposal(request.GetSignedProposal().GetProposal(), request.GetEvidence())
}

func (q *scanQueue) runTask(ctx context.Context, clientName string, task func() error) error {
	clientSlots, _ := q.slotsByClient.LoadOrStore(clientName, semaphore.NewWeighted(q.clientSlotCount))
	return runInSlot(ctx, clientSlots.(*semaphore.Weighted), func() error { return runInSlot(ctx, q.slots, task) })
}

func runInSlot(ctx context.Context, slots *semaphore.Weighted, task func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return task()
}
