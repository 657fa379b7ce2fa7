package api

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// See journal/decisions/readers-at-the-peak.md for the measurements.
const (
	// readRatePerCore, in bytes per second, takes about an eighth of a core. It counts for at least minPacedCoreCount.
	readRatePerCore, minPacedCoreCount = 32 << 20, 2
	// readRequestBytes is the size of a response that costs as much CPU time as the handling of a request.
	readRequestBytes = 40 << 10
	// shardRequestBytes is the same for the pull of one shard from a peer, and foundReceiptBytes for a match of a search.
	shardRequestBytes, foundReceiptBytes = 20 << 10, 20 << 10
	// decodingFactor is the ratio of the time to decode stored bytes to the time to send them.
	decodingFactor = 3
	// All clients share sharedRateFactor times the rate of one. Each also has a reserved rate, which exceeds a follower's.
	sharedRateFactor, reservedRateDivisor = 2, 16
)

// readPacer delays the reads of entries of a client that exceeds its share of the validator's CPU time. A limit on
// concurrent handlers would not do that, because HTTP and TLS take most of a read's time.
//
// Invariant: a client's quota is charged only for the reads that have started, so canceled ones leave no debt.
// A client within its reserved rate never waits for the reads of others.
type readPacer struct {
	bytesPerSecond float64
	startedAt      time.Time
	// While shared is in debt, each client gets only its reserved rate.
	shared readquota.Quota
	// readers maps the name of a registered client to its *pacedReader.
	readers sync.Map
}

type pacedReader struct {
	// turn keeps the client's waiting reads in their order of arrival.
	turn            *semaphore.Weighted
	pacer           *readPacer
	quota, reserved readquota.Quota
}

type pacedReaderKey struct{}

// getPacedReader returns nil unless ctx is that of a paced read.
func getPacedReader(ctx context.Context) *pacedReader {
	reader, _ := ctx.Value(pacedReaderKey{}).(*pacedReader)
	return reader
}

// chargeBytes takes the size of a response that costs as much CPU time as the work done. It may be called on nil.
func (r *pacedReader) chargeBytes(byteCount int) {
	if r == nil {
		return
	}
	now := time.Since(r.pacer.startedAt)
	r.quota.ChargeBytes(now, byteCount)
	// Either of these admits reads while the other is in debt, so their debts need a bound.
	for _, quota := range []readquota.Quota{r.reserved, r.pacer.shared} {
		if quota.GetDelay(now) < readquota.BurstTime {
			quota.ChargeBytes(now, byteCount)
		}
	}
}

// getDelay returns the time until the client may read again. It may be called on nil.
func (r *pacedReader) getDelay() time.Duration {
	if r == nil {
		return 0
	}
	now := time.Since(r.pacer.startedAt)
	return max(r.quota.GetDelay(now), min(r.reserved.GetDelay(now), r.pacer.shared.GetDelay(now)))
}

// waitForQuota may be called on nil.
func (r *pacedReader) waitForQuota(ctx context.Context) error {
	if delay := r.getDelay(); delay > 0 && !clock.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

func newReadPacer(coreCount int) *readPacer {
	bytesPerSecond := readRatePerCore * float64(max(coreCount, minPacedCoreCount))
	return &readPacer{
		bytesPerSecond: bytesPerSecond, startedAt: time.Now(),
		shared: readquota.NewWithRate(sharedRateFactor * bytesPerSecond),
	}
}

// isPacedRead leaves out the lookups that precede an upload, and the batches of an audit, which batchQueue limits.
func isPacedRead(request any) bool {
	switch request := request.(type) {
	case *pb.GetDecisionRequest:
		return !request.GetBeforeSubmit()
	case *pb.ReadLogRequest, *pb.SearchRequest, *pb.ListEscalationsRequest, *pb.ProveConsistencyRequest,
		*pb.GetEvidenceRequest:
		return true
	default:
		return false
	}
}

// paceReads must precede enforceFreshness, so that a waiting read costs the loop nothing.
func (p *readPacer) paceReads(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !isPacedRead(request.Any()) {
			return next(ctx, request)
		}
		reader := p.getReader(getCaller(ctx).client.Name)
		err := runInSlot(ctx, reader.turn, func() error {
			if err := reader.waitForQuota(ctx); err != nil {
				return err
			}
			reader.chargeBytes(readRequestBytes)
			return nil
		})
		if err != nil {
			return nil, convertError(err)
		}
		response, err := next(context.WithValue(ctx, pacedReaderKey{}, reader), request)
		if err == nil {
			reader.chargeBytes(proto.Size(response.Any().(proto.Message)))
		}
		return response, err
	}
}

func (p *readPacer) getReader(clientName string) *pacedReader {
	reader, isFound := p.readers.Load(clientName)
	if !isFound {
		created := &pacedReader{
			turn: semaphore.NewWeighted(1), pacer: p, quota: readquota.NewWithRate(p.bytesPerSecond),
			reserved: readquota.NewWithRate(p.bytesPerSecond / reservedRateDivisor),
		}
		reader, _ = p.readers.LoadOrStore(clientName, created)
	}
	return reader.(*pacedReader)
}
