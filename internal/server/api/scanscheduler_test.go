package api

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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
		scheduler := newScanScheduler(2, 0)
		occupyQueue(t, scheduler.short, "busy")
		occupyQueue(t, scheduler.medium, "busy")
		occupyQueue(t, scheduler.long, "busy", "proposer")
		for _, lineCount := range []int{0, 100_000} {
			request := newScanRequest(strings.Repeat("an ordinary line\n", lineCount) + "DB_PASSWORD=example-value")
			err := scheduler.scanRequest(t.Context(), "proposer", request)
			require.ErrorIs(t, err, secrets.ErrSecret)
		}
	})
}

func TestMemoryBudgetLimitsLongScans(t *testing.T) {
	for memoryBytes, expectedCount := range map[int64]int{0: 2, 512 << 20: 1, 1 << 30: 2, 8 << 30: 2} {
		synctest.Test(t, func(t *testing.T) {
			queue := newScanScheduler(2, memoryBytes).long
			if scanCount := occupyQueue(t, queue, "a", "b", "c"); scanCount != maxLongScans {
				t.Errorf("%d long scans run with memoryBytes %d, expected %d", scanCount, memoryBytes, maxLongScans)
			}
			// The scanner remembers clean content, so each request differs.
			scanLargeRequest := func(suffix string) error {
				return queue.scanProposal(t.Context(), newScanRequest(strings.Repeat("\x00", smallestMemoryBytes/bundleMemoryFactor)+fmt.Sprint(memoryBytes, suffix)))
			}
			require.NoError(t, queue.largeMemorySlots.Acquire(t.Context(), int64(expectedCount-1)))
			require.NoError(t, scanLargeRequest("within the limit"))
			require.NoError(t, queue.largeMemorySlots.Acquire(t.Context(), 1))
			require.ErrorIs(t, scanLargeRequest("beyond the limit"), context.DeadlineExceeded)
		})
	}
}

func TestRetryGetsTheResultOfACanceledRequestsLongScan(t *testing.T) {
	for lastLine, expectedErr := range map[string]error{"the last line": nil, "DB_PASSWORD=example-value": secrets.ErrSecret} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := newScanScheduler(2, 0)
			request := newScanRequest(strings.Repeat("a line of a long log\n", 100_000) + lastLine)
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			_ = scheduler.runLongScan(ctx, request) // Its caller has left.
			occupyQueue(t, scheduler.medium, "proposer")
			occupyQueue(t, scheduler.long, "proposer")
			err := scheduler.scanRequest(t.Context(), "proposer", request)
			require.ErrorIs(t, err, expectedErr)
		})
	}
}

func newScanRequest(content string) *pb.SubmitRequest {
	return &pb.SubmitRequest{SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{Change: &pb.Change{Content: content}}}}
}

func TestLongScanOfOneClientLeavesASlotToOthersWithTheSmallestBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newScanScheduler(2, smallestMemoryBytes).long
		occupyQueue(t, queue, "busy")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, queue.largeMemorySlots.Acquire(ctx, 1))
		require.NoError(t, queue.runScan(ctx, "proposer", newScanRequest(strings.Repeat("\x00", largeBundleBytes))))
	})
}

func TestScanWithLargeMemoryDoesNotWaitForAnotherClientsWithTheSmallestBudget(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		queue, request := newScanScheduler(2, smallestMemoryBytes).long, newScanRequest(strings.Repeat("\x00", smallestMemoryBytes/bundleMemoryFactor))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, queue.largeMemorySlots.Acquire(ctx, 1))
		violation = queue.runScan(ctx, "proposer", request)
		queue.largeMemorySlots.Release(1)
		request.SignedProposal.Proposal.Change.Content += "!" // The scanner remembers clean content.
		if require.NoError(t, queue.runScan(t.Context(), "proposer", request)); !queue.largeMemorySlots.TryAcquire(1) {
			t.Error("the scan did not release its slot of largeMemorySlots")
		}
	})
	knownbug.ExpectFailure(t, "SB4", violation)
}
