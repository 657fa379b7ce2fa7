package api

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxShortScanBytes is the work of a few milliseconds.
	maxShortScanBytes = 1 << 20
	maxLongScans      = 2
)

// scanTierTimeouts has the time for which a long scan holds a slot of each tier but the last.
var scanTierTimeouts = []time.Duration{2 * time.Second, 20 * time.Second}

// scanScheduler runs the scans for secrets. One that exceeds maxShortScanBytes restarts in the long queue,
// so that large evidence delays neither smaller proposals nor the replica's loop. A long scan passes through tiers,
// so that it waits only for scans that take about as long as itself. No timeout refuses it, because that would depend on the load.
type scanScheduler struct {
	short, long *scanQueue
	// tierSlots has the slots of long, and then one slot for each of scanTierTimeouts.
	tierSlots []*semaphore.Weighted
}

func newScanScheduler(shortSlotCount int64) *scanScheduler {
	s := &scanScheduler{
		short: &scanQueue{slots: semaphore.NewWeighted(shortSlotCount), clientSlotCount: shortSlotCount / 2, maxWorkBytes: maxShortScanBytes, workerCount: 1},
		long: &scanQueue{
			slots: semaphore.NewWeighted(maxLongScans), clientSlotCount: 1, maxWorkBytes: math.MaxInt64, workerCount: runloop.GetCoreCount() / (maxLongScans + len(scanTierTimeouts) + 1),
		},
	}
	s.tierSlots = append(s.tierSlots, s.long.slots)
	for range scanTierTimeouts {
		s.tierSlots = append(s.tierSlots, semaphore.NewWeighted(1))
	}
	return s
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
	return s.runInTiers(ctx, clientName, func(scanCtx context.Context) error { return s.long.scanProposal(scanCtx, request) })
}

// runInTiers moves a scan to the next tier after its timeout. If that tier is occupied, the scan is canceled, which frees its memory, and restarts there.
func (s *scanScheduler) runInTiers(ctx context.Context, clientName string, scan func(context.Context) error) error {
	return runInSlot(ctx, s.long.getClientSlots(clientName), func() error {
		for tier := 0; ; tier++ {
			err := s.tierSlots[tier].Acquire(ctx, 1)
			if err != nil {
				return err
			}
			tier, err = s.runFromTier(context.WithoutCancel(ctx), tier, scan)
			if s.tierSlots[tier].Release(1); !errors.Is(err, context.Canceled) {
				return err
			}
		}
	})
}

// runFromTier requires a slot of tier, and returns the tier whose slot it holds at the end.
func (s *scanScheduler) runFromTier(ctx context.Context, tier int, scan func(context.Context) error) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- scan(ctx) }()
	for ; tier < len(scanTierTimeouts); tier++ {
		select {
		case err := <-result:
			return tier, err
		case <-time.After(scanTierTimeouts[tier]):
		}
		if !s.tierSlots[tier+1].TryAcquire(1) {
			cancel()
			break
		}
		s.tierSlots[tier].Release(1)
	}
	return tier, <-result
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
	return runInSlot(ctx, q.getClientSlots(clientName), func() error { return runInSlot(ctx, q.slots, task) })
}

func (q *scanQueue) getClientSlots(clientName string) *semaphore.Weighted {
	clientSlots, _ := q.slotsByClient.LoadOrStore(clientName, semaphore.NewWeighted(q.clientSlotCount))
	return clientSlots.(*semaphore.Weighted)
}

func runInSlot(ctx context.Context, slots *semaphore.Weighted, task func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return task()
}
