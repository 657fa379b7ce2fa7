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

// Validator 0 lags, and gains one entry just before each poll ends, so no request to it fails or is hedged.
func TestFollowLogLeavesALaggingValidatorAtEachRotation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 30
		current, lagging := newMockLog(), newMockLog()
		for index := range entryCount {
			current.appendResource(strconv.Itoa(index))
		}
		var c *Client
		answerFromLaggingLog := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			read, isRead := request.(*pb.ReadLogRequest)
			if !isRead {
				return honest()
			}
			time.Sleep(pollTime * 9 / 10)
			lagging.appendResource(strconv.FormatUint(read.GetFirstIndex(), 10))
			c.pool.mutex.Lock()
			defer c.pool.mutex.Unlock()
			c.pool.nextIndex = 0 // Concurrent calls of the client share this index, and can leave it at any value.
			return lagging.ReadLog(ctx, read)
		}
		c, _ = newInProcessCluster(current, answerFromLaggingLog, answerHonestly, answerHonestly, answerHonestly)
		c.pool.nextIndex = 0
		startedAt := time.Now()
		for decision, err := range c.FollowLog(newContext(t, time.Minute), 0) {
			if require.Value(decision, err).Index == entryCount-1 {
				break
			}
		}
		if lag := time.Since(startedAt); lag < sourceRotationTime || lag > sourceRotationTime+2*pollTime {
			t.Errorf("the last entry arrived after %v, expected one rotation of %v and at most two polls", lag, sourceRotationTime)
		}
	})
}
