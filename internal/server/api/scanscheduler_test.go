package api

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// occupyQueue starts 8 tasks for each client that block until the test ends, and returns the number that got a slot.
func occupyQueue(t *testing.T, queue *scanQueue, clientNames ...string) int {
	started := make(chan struct{}, 8*len(clientNames))
	for index := range cap(started) {
		go func() {
			_ = queue.runTask(t.Context(), clientNames[index%len(clientNames)], func() error { // Only cancellation ends it.
				started <- struct{}{}
				<-t.Context().Done()
				return nil
			})
		}()
	}
	synctest.Wait()
	return len(started)
}

// A scan that waits for an occupied slot is a deadlock, which synctest reports.
func TestScanDoesNotWaitForLongerScansOrAnotherClientsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScanScheduler(2)
		occupyQueue(t, scheduler.short, "busy")
		occupyQueue(t, scheduler.long, "busy")
		for _, lineCount := range []int{0, 100_000} {
			request := newScanRequest(strings.Repeat("an ordinary line\n", lineCount) + "DB_PASSWORD=example-value")
			err := scheduler.scanRequest(t.Context(), "proposer", request)
			require.ErrorIs(t, err, secrets.ErrSecret)
		}
	})
}

func TestRetryOfACleanRequestNeedsNoLongScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, request := newScanScheduler(2), newScanRequest(strings.Repeat("a line of a long log\n", 100_000))
		require.NoError(t, scheduler.scanRequest(t.Context(), "proposer", request))
		occupyQueue(t, scheduler.long, "proposer")
		require.NoError(t, scheduler.scanRequest(t.Context(), "proposer", request))
	})
}

func TestScanOfTheLargestBundleDoesNotWaitForAnotherClient(t *testing.T) {
	require.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScanScheduler(2)
		occupyQueue(t, scheduler.long, "busy")
		require.NoError(t, scheduler.scanRequest(t.Context(), "proposer", newScanRequest(strings.Repeat("\x00", smallestMemoryBytes/bundleMemoryFactor))))
		if scanCount := 1 + occupyQueue(t, scheduler.long, "a", "b"); scanCount != maxLongScans {
			t.Errorf("%d long scans run, expected %d", scanCount, maxLongScans)
		}
	})
}

func TestScanWaitsOnlyForScansOfItsOwnLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newScanScheduler(2)
		var runningCount atomic.Int64
		runScan := func(clientName string, duration time.Duration) time.Duration {
			startedAt := time.Now()
			require.NoError(t, scheduler.runInTiers(t.Context(), clientName, func(ctx context.Context) error {
				defer runningCount.Add(-1)
				if count := runningCount.Add(1); count > 4 {
					t.Errorf("%d scans hold memory, expected at most 4", count)
				}
				select {
				case <-time.After(duration):
				case <-ctx.Done():
				}
				return ctx.Err()
			}))
			return time.Since(startedAt)
		}
		if elapsed := runScan("alone", time.Minute); elapsed != time.Minute {
			t.Errorf("a single scan of 1m0s took %s, expected no restart", elapsed)
		}
		var crafted sync.WaitGroup
		for _, clientName := range []string{"a", "b", "c"} {
			crafted.Go(func() { runScan(clientName, 280*time.Second) })
		}
		synctest.Wait()
		if elapsed := runScan("proposer", time.Second); elapsed > 3*time.Second {
			t.Errorf("a scan of 1s took %s beside three of 280s", elapsed)
		}
		if elapsed := runScan("proposer", 10*time.Second); elapsed > 70*time.Second {
			t.Errorf("a scan of 10s took %s beside three of 280s", elapsed)
		}
		crafted.Wait()
	})
}

func newScanRequest(content string) *pb.SubmitRequest {
	return &pb.SubmitRequest{SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{Change: &pb.Change{Content: content}}}}
}
