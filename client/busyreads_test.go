package client

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func answerAfterDelay(delay time.Duration) func(context.Context, any, func() (any, error)) (any, error) {
	return func(_ context.Context, _ any, honest func() (any, error)) (any, error) {
		time.Sleep(delay)
		return honest()
	}
}

func TestLookupsLeaveOnlyASourceThatIsSlowerThanOthers(t *testing.T) {
	t.Parallel()
	const lookupCount, slowLatency = 20, maxReadSourceLatency * 3 / 2
	for otherLatency, expectedCounts := range map[time.Duration][]int64{
		slowLatency: {1, lookupCount - 1, 0, 0}, time.Millisecond: {1, lookupCount - 1, 0, 0},
		2 * slowLatency: {1, 1, lookupCount - 2, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			other := answerAfterDelay(otherLatency)
			c, validators := newInProcessCluster(newMockLog("a"), answerAfterDelay(slowLatency), other, other, other)
			c.pool.nextIndex = 0
			for range lookupCount {
				require.Value(c.GetByIndex(newContext(t, testTimeout), 0))
			}
			for index, expected := range expectedCounts {
				if count := validators[index].requestCount.Load(); count != expected {
					t.Errorf("beside a latency of %v, validator %d received %d requests, expected %d",
						otherLatency, index, count, expected)
				}
			}
		})
	}
}

func TestFollowerReadsABusyLogWithOneRequestForEachBatch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const batchCount, batchSize = 5, 3 * headPageCount / 2
		log, appendedCount, requestCount := newMockLog(), 0, 0
		log.honorsMaxCount = true
		appendBatch := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
			if read, isRead := request.(*pb.ReadLogRequest); isRead {
				time.Sleep(200 * time.Millisecond)
				for requestCount++; appendedCount < int(read.GetFirstIndex())/batchSize*batchSize+batchSize; {
					log.appendResource(strconv.Itoa(appendedCount))
					appendedCount++
				}
			}
			return honest()
		}
		c, _ := newInProcessCluster(log, appendBatch, appendBatch, appendBatch, appendBatch)
		for decision, err := range c.FollowLog(newContext(t, time.Minute), 0) {
			if require.Value(decision, err).Index == batchCount*batchSize-1 {
				break
			}
		}
		if requestCount != batchCount+1 { // The first page is small.
			t.Errorf("%d batches took %d requests, expected %d", batchCount, requestCount, batchCount+1)
		}
	})
}

func TestFollowerPageCountFollowsTheRate(t *testing.T) {
	t.Parallel()
	for duration, expected := range map[time.Duration]uint64{
		0: maxFollowerPageCount, slowPageTime / 2: 2000, 10 * slowPageTime: headPageCount,
	} {
		if count := computeFollowerPageCount(1000, duration); count != expected {
			t.Errorf("1,000 entries in %v give a page of %d, expected %d", duration, count, expected)
		}
	}
}
