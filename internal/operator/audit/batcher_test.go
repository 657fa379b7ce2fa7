package audit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/verify"
)

func TestBatcherReadsSinglyAndInOrderWhatBatchesLeaveOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchErr error
		var batchCount int
		var singleIndexes []uint64
		batcher := newBatcher(t.Context(), 1, func(_ context.Context, decisions []*verify.Decision) ([]*uint64, error) {
			batchCount++
			values := make([]*uint64, len(decisions))
			for position, decision := range decisions {
				if decision.Index%50 != 0 {
					values[position] = &decision.Index
				}
			}
			return values, batchErr
		}, func(_ context.Context, decision *verify.Decision) (*uint64, error) {
			singleIndexes = append(singleIndexes, decision.Index)
			return &decision.Index, nil
		})
		checkReads := func(entryCount uint64, expectedBatchCount int, expectedSingleIndexes ...uint64) {
			t.Helper()
			batchCount, singleIndexes = 0, nil
			var group sync.WaitGroup
			for index := range entryCount {
				getResult := batcher.AddDecision(&verify.Decision{Index: index})
				group.Go(func() {
					if value, err := getResult(); err != nil || *value != index {
						t.Errorf("entry %d has a wrong value, or the error %v", index, err)
					}
				})
			}
			if group.Wait(); batchCount != expectedBatchCount || !slices.Equal(singleIndexes, expectedSingleIndexes) {
				t.Errorf("read %d batches and the single entries %v, expected %d and %v", batchCount, singleIndexes, expectedBatchCount, expectedSingleIndexes)
			}
		}
		checkReads(2*batchSize+1, 3, 0, 50, 100)
		batchErr = errors.New("injected failure")
		checkReads(3, 1, 0, 1, 2)
		batchErr = nil
		checkReads(3, 0, 0, 1, 2)
		time.Sleep(batchRetryDelay)
		checkReads(3, 1, 0)
	})
}
