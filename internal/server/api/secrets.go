package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxShortScanBytes is the work of some tens of milliseconds, and maxMediumScanBytes that of a few seconds.
	maxShortScanBytes, maxMediumScanBytes = 1 << 20, 32 << 20
	mediumScanTimeout, longScanTimeout    = 5 * time.Second, 2 * time.Minute
	maxMediumScans, maxLongScans          = 2, 2
	// longScanMemoryBytes is the share of the memory budget that permits one long scan with more than ordinary memory.
	longScanMemoryBytes  = 512 << 20
	maxCachedScanResults = 1024
)

// scanScheduler runs the scans for secrets. One that exceeds the limits of its queue restarts in the next,
// so that large or compressed evidence delays neither smaller proposals nor the replica's loop.
type scanScheduler struct {
	short, medium, long *scanQueue
	// resultsByProposal holds the results of long scans, and secrets.ErrWorkLimit for a proposal that needs one.
	resultsByProposal *lru.Cache[signing.Digest, error]
	// stopScans cancels the long scans, by the functions passed to addStopHandler.
	stopScans      context.CancelFunc
	addStopHandler func(handler func()) (removeHandler func() bool)
}

// newScanScheduler takes the memory budget, which is 0 if none applies.
func newScanScheduler(shortSlotCount, memoryBytes int64) *scanScheduler {
	largeMemorySlotCount, workerCount := int64(maxLongScans), runtime.GOMAXPROCS(0)/(maxLongScans+1)
	if memoryBytes > 0 {
		largeMemorySlotCount = min(max(memoryBytes/longScanMemoryBytes, 1), maxLongScans)
	}
	results, _ := lru.New[signing.Digest, error](maxCachedScanResults) // It fails only for a size below 1.
	ctx, cancel := context.WithCancel(context.Background())
	return &scanScheduler{
		resultsByProposal: results, stopScans: cancel,
		addStopHandler: func(handler func()) func() bool { return context.AfterFunc(ctx, handler) },
		short: &scanQueue{
			slots: semaphore.NewWeighted(shortSlotCount), clientSlotCount: shortSlotCount / 2, maxWorkBytes: maxShortScanBytes, workerCount: 1, timeout: longScanTimeout,
		},
		medium: &scanQueue{
			slots: semaphore.NewWeighted(maxMediumScans), clientSlotCount: 1, maxWorkBytes: maxMediumScanBytes, workerCount: workerCount, timeout: mediumScanTimeout,
		},
		long: &scanQueue{
			slots: semaphore.NewWeighted(maxLongScans), clientSlotCount: 1, maxWorkBytes: math.MaxInt64, workerCount: workerCount, timeout: longScanTimeout,
			largeMemorySlots: semaphore.NewWeighted(largeMemorySlotCount),
		},
	}
}

// scanRequest needs evidence that matches the proposal, by whose ID it caches results.
func (s *scanScheduler) scanRequest(ctx context.Context, clientName string, request *pb.SubmitRequest) error {
	if err := s.short.runScan(ctx, clientName, request); !errors.Is(err, secrets.ErrWorkLimit) {
		return err
	}
	return s.runLongerScans(ctx, clientName, request)
}

// runLongerScans continues scanRequest after a short scan has reached its work limit.
func (s *scanScheduler) runLongerScans(ctx context.Context, clientName string, request *pb.SubmitRequest) error {
	proposalID := signing.HashProposal(request.GetSignedProposal().GetProposal())
	err, isCached := s.resultsByProposal.Get(proposalID)
	if !isCached {
		err = s.medium.runScan(ctx, clientName, request)
	}
	if ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) || errors.Is(err, secrets.ErrWorkLimit) {
		s.resultsByProposal.ContainsOrAdd(proposalID, secrets.ErrWorkLimit)
		err = s.long.runTask(ctx, clientName, func() error { return s.runLongScan(ctx, request) })
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("scan the evidence for secrets: %w", err)
	}
	return err
}

// runLongScan continues after ctx ends, and keeps its result for a retry. Clients cancel a silent request sooner than the scan can finish.
func (s *scanScheduler) runLongScan(ctx context.Context, request *pb.SubmitRequest) error {
	proposalID := signing.HashProposal(request.GetSignedProposal().GetProposal())
	err, isCached := s.resultsByProposal.Get(proposalID)
	if isCached && !errors.Is(err, secrets.ErrWorkLimit) {
		return err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer s.addStopHandler(cancel)()
	if err = s.long.scanProposal(ctx, request); err == nil || errors.Is(err, secrets.ErrSecret) {
		s.resultsByProposal.Add(proposalID, err)
	}
	return err
}

// scanQueue lets each client hold or wait for clientSlotCount of its slots.
type scanQueue struct {
	slots *semaphore.Weighted
	// largeMemorySlots, if not nil, limits the scans that have called secrets.Scanner.BeforeLargeMemory.
	largeMemorySlots *semaphore.Weighted
	// slotsByClient maps the name of a registered client to a *semaphore.Weighted of size clientSlotCount.
	slotsByClient                 sync.Map
	clientSlotCount, maxWorkBytes int64
	workerCount                   int
	timeout                       time.Duration
}

func (q *scanQueue) runScan(ctx context.Context, clientName string, request *pb.SubmitRequest) error {
	return q.runTask(ctx, clientName, func() error { return q.scanProposal(ctx, request) })
}

func (q *scanQueue) scanProposal(ctx context.Context, request *pb.SubmitRequest) error {
	ctx, cancel := context.WithTimeout(ctx, q.timeout)
	defer cancel()
	scanner, hasSlot := secrets.NewScanner(ctx, q.maxWorkBytes, q.workerCount), false
	if q.largeMemorySlots != nil {
		scanner.BeforeLargeMemory = func() { hasSlot = q.largeMemorySlots.Acquire(ctx, 1) == nil } // The scan returns the error of ctx.
		defer func() {
			if hasSlot {
				q.largeMemorySlots.Release(1)
			}
		}()
	}
	return scanner.ScanProposal(request.GetSignedProposal().GetProposal(), request.GetEvidence())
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
