package api

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const pacedBytesPerSecond = 4 * readRatePerCore

// newPacedHandler returns a function that sends one request of a client to a validator of four cores, and returns its
// delay. Each response has responseBytes.
func newPacedHandler(responseBytes int) func(context.Context, string, connect.AnyRequest) (time.Duration, error) {
	response := &pb.ReadLogResponse{Range: &pb.EntryRange{Entries: [][]byte{make([]byte, responseBytes)}}}
	handle := newReadPacer(4).paceReads(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return connect.NewResponse(response), nil
	})
	return func(ctx context.Context, clientName string, request connect.AnyRequest) (time.Duration, error) {
		startedAt := time.Now()
		origin := caller{client: &genesis.Client{Name: clientName}}
		_, err := handle(context.WithValue(ctx, callerKey{}, origin), request)
		return time.Since(startedAt), err
	}
}

func TestHeavyReaderDelaysOnlyItsOwnReads(t *testing.T) {
	t.Parallel()
	for _, responseBytes := range []int{0, maxRangeBytes} {
		synctest.Test(t, func(t *testing.T) {
			// The responses in progress are not yet charged. Those of all goroutines stay within the tolerance.
			const expectedDuration, readsPerGoroutine = 3 * time.Second, 16
			send, read := newPacedHandler(responseBytes), connect.NewRequest(&pb.ReadLogRequest{})
			totalBytes := int((readquota.BurstTime + expectedDuration).Seconds()) * pacedBytesPerSecond
			var reads sync.WaitGroup
			startedAt := time.Now()
			for range totalBytes / (readRequestBytes + responseBytes) / readsPerGoroutine {
				reads.Go(func() {
					for range readsPerGoroutine {
						require.Value(send(t.Context(), "heavy", read))
					}
				})
			}
			time.Sleep(time.Second)
			for name, request := range map[string]connect.AnyRequest{
				"light": read, "heavy": connect.NewRequest(&pb.GetDecisionRequest{BeforeSubmit: true}),
			} {
				if delay := require.Value(send(t.Context(), name, request)); delay != 0 {
					t.Errorf("%T of client %q waited for %v, expected 0", request.Any(), name, delay)
				}
			}
			reads.Wait()
			if duration := time.Since(startedAt); (duration - expectedDuration).Abs() > expectedDuration/5 {
				t.Errorf("reads of %d bytes took %v, expected about %v", responseBytes, duration, expectedDuration)
			}
		})
	}
}

func TestCanceledReadsLeaveNoDebt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		send, read := newPacedHandler(0), connect.NewRequest(&pb.GetDecisionRequest{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var reads sync.WaitGroup
		for range int(readquota.BurstTime.Seconds()+0.5)*pacedBytesPerSecond/readRequestBytes - 1 {
			require.Value(send(t.Context(), "heavy", read))
		}
		for range 1000 {
			reads.Go(func() { _, _ = send(ctx, "heavy", read) })
		}
		reads.Wait()
		if delay := require.Value(send(t.Context(), "heavy", read)); delay > time.Millisecond {
			t.Errorf("the next read waited for %v, expected at most 1ms", delay)
		}
	})
}

func TestReadsShareOnlyAConfirmationThatHasNotBegun(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		queued, results := make(chan func(), 10), make(chan replica.Freshness, 10)
		backend := &Backend{PostUrgent: func(callback func()) { queued <- callback }}
		var started []func(replica.Freshness)
		confirm := func(done func(replica.Freshness)) { started = append(started, done) }
		startReads := func(count int) {
			for range count {
				go func() { results <- backend.confirmRead(t.Context(), confirm) }()
			}
			if synctest.Wait(); len(queued) != 1 {
				t.Fatalf("%d reads queued %d callbacks, expected 1", count, len(queued))
			}
			(<-queued)()
		}
		startReads(3)
		startReads(2)
		for index, expected := range []struct {
			freshness replica.Freshness
			count     int
		}{{replica.FreshnessBarrier, 3}, {replica.FreshnessConfiguration, 2}} {
			started[index](expected.freshness)
			if synctest.Wait(); len(results) != expected.count {
				t.Fatalf("confirmation %d ended %d reads, expected %d", index, len(results), expected.count)
			}
			for range expected.count {
				if freshness := <-results; freshness != expected.freshness {
					t.Errorf("confirmation %d gave the freshness %d, expected %d", index, freshness, expected.freshness)
				}
			}
		}
	})
}

func TestHeavyReadersShareOneRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const clientCount, duration = 12, 10 * time.Second
		send, read := newPacedHandler(maxRangeBytes), connect.NewRequest(&pb.ReadLogRequest{})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var reads sync.WaitGroup
		var totalBytes atomic.Int64
		for index := range clientCount {
			reads.Go(func() {
				for ctx.Err() == nil {
					if _, err := send(ctx, fmt.Sprint("heavy-", index), read); err == nil {
						totalBytes.Add(maxRangeBytes)
					}
				}
			})
		}
		for ctx.Err() == nil {
			time.Sleep(time.Second / 2)
			if delay := require.Value(send(t.Context(), "follower", read)); delay != 0 {
				t.Errorf("a client within its reserved rate waited for %v, expected 0", delay)
			}
		}
		reads.Wait()
		expected := sharedRateFactor * pacedBytesPerSecond * (duration + readquota.BurstTime).Seconds()
		if ratio := float64(totalBytes.Load()) / expected; ratio < 0.8 || ratio > 1.25 {
			t.Errorf("%d clients read %d bytes, expected about %.0f", clientCount, totalBytes.Load(), expected)
		}
	})
}

func TestScansWaitForTheChargesOfEarlierOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Each scan has an empty response, and costs the quota of 100 ms. All arrive before the first is charged.
		const scanCount, scanCost = 400, 100 * time.Millisecond
		limiter := newLimiter(usage{requestCount: scanCount})
		scan := func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			defer require.Value(require.Value(limiter.acquireLease("heavy", 0, nil)).acquireScanSlot(ctx, "Search"))()
			time.Sleep(time.Millisecond)
			getPacedReader(ctx).chargeBytes(int(scanCost.Seconds() * pacedBytesPerSecond))
			return connect.NewResponse(&pb.SearchResponse{}), nil
		}
		handle, startedAt := newReadPacer(4).paceReads(scan), time.Now()
		ctx := context.WithValue(t.Context(), callerKey{}, caller{client: &genesis.Client{Name: "heavy"}})
		var reads sync.WaitGroup
		for range scanCount {
			reads.Go(func() { require.Value(handle(ctx, connect.NewRequest(&pb.SearchRequest{}))) })
		}
		reads.Wait()
		expected := (scanCount-2*maxConcurrentScans)*scanCost - readquota.BurstTime
		if duration := time.Since(startedAt); duration < expected {
			t.Errorf("%d scans took %v, expected at least %v", scanCount, duration, expected)
		}
	})
}
