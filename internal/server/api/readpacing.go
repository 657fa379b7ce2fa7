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
)

// readPacer delays the reads of entries of a client that exceeds its share of the validator's CPU time. A limit on
// concurrent handlers would not do that, because HTTP and TLS take most of a read's time.
//
// Invariant: a client's quota is charged only for the reads that have started, so canceled ones leave no debt.
type readPacer struct {
	bytesPerSecond float64
	startedAt      time.Time
	// readers maps the name of a registered client to its *pacedReader.
	readers sync.Map
}

type pacedReader struct {
	// turn keeps the client's waiting reads in their order of arrival.
	turn  *semaphore.Weighted
	quota readquota.Quota
}

func newReadPacer(coreCount int) *readPacer {
	bytesPerSecond := readRatePerCore * float64(max(coreCount, minPacedCoreCount))
	return &readPacer{bytesPerSecond: bytesPerSecond, startedAt: time.Now()}
}

// isPacedRead leaves out the lookups that precede an upload, and the reads of evidence, which scan slots limit.
func isPacedRead(request any) bool {
	switch request := request.(type) {
	case *pb.GetDecisionRequest:
		return !request.GetBeforeSubmit() && !request.GetFull()
	case *pb.ReadLogRequest, *pb.SearchRequest, *pb.ListEscalationsRequest, *pb.ProveConsistencyRequest:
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
			if delay := reader.quota.GetDelay(time.Since(p.startedAt)); delay > 0 && !clock.Sleep(ctx, delay) {
				return ctx.Err()
			}
			reader.quota.ChargeBytes(time.Since(p.startedAt), readRequestBytes)
			return nil
		})
		if err != nil {
			return nil, convertError(err)
		}
		response, err := next(ctx, request)
		if err == nil {
			reader.quota.ChargeBytes(time.Since(p.startedAt), proto.Size(response.Any().(proto.Message)))
		}
		return response, err
	}
}

func (p *readPacer) getReader(clientName string) *pacedReader {
	reader, isFound := p.readers.Load(clientName)
	if !isFound {
		created := &pacedReader{turn: semaphore.NewWeighted(1), quota: readquota.NewWithRate(p.bytesPerSecond)}
		reader, _ = p.readers.LoadOrStore(clientName, created)
	}
	return reader.(*pacedReader)
}
