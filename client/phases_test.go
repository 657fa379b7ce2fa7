package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// newInProcessCluster is startCluster without connections, so that a test can use virtual time.
func newInProcessCluster(shared *mockLog, behaviors ...behavior) (*Client, []*mockValidator) {
	var addresses []string
	var validators []*mockValidator
	for index, behavior := range behaviors {
		addresses, validators = append(addresses, fmt.Sprint("mock.invalid:", index)), append(validators, &mockValidator{log: shared, behavior: behavior, key: getFixture().ValidatorKeys[index]})
	}
	c := require.Value(New(getFixture().Log, genesistest.ClientName, getFixture().ClientKey, addresses))
	current := c.pool.current.Load()
	current.endpoints = current.rotation
	for index, target := range current.endpoints {
		target.getService = func() declogv1connect.DecisionServiceClient { return validators[index] }
	}
	return c, validators
}

// newHintedClient returns an in-process client that has a hint with a storage delay of 90 ms.
func newHintedClient(behaviors ...behavior) *Client {
	c, _ := newInProcessCluster(newMockLog(), behaviors...)
	c.pool.recordHint(&pb.IngressHint{Epoch: 1, StorageDelayMs: 90}, true)
	return c
}

func TestUnacknowledgedUploadIsRepeatedEarly(t *testing.T) {
	reportDelay := func(delayMs uint32) behavior {
		return answerLookups(func() *pb.GetDecisionResponse {
			return &pb.GetDecisionResponse{IngressHint: &pb.IngressHint{Epoch: 1, StorageDelayMs: delayMs}}
		})
	}
	for name, testCase := range map[string]struct {
		behaviors    []behavior
		minMs, maxMs int64
	}{
		"one silent validator":  {[]behavior{staySilent, reportDelay(90)}, 30, 30},
		"two silent validators": {[]behavior{staySilent, staySilent, reportDelay(90)}, 60, 60},
		"one slow validator":    {[]behavior{staySilent, reportDelay(1000), reportDelay(90)}, 136, 136},
		"slow cluster":          {[]behavior{staySilent, reportDelay(1000)}, 150, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, startedAt := newHintedClient(testCase.behaviors...), time.Now()
				requireDecision(t, c, "a")
				if elapsedMs := time.Since(startedAt).Milliseconds(); elapsedMs < testCase.minMs || elapsedMs > testCase.maxMs || c.GetCounters().Hedges != 1 {
					t.Errorf("the decision took %d ms and %d hedges, expected %d to %d ms and 1", elapsedMs, c.GetCounters().Hedges, testCase.minMs, testCase.maxMs)
				}
			})
		})
	}
}

func TestAcknowledgementTimeoutAllowsForQueuesAndDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, timeouts := newHintedClient(staySilent).pool, make(chan time.Time, 1)
		target := pool.listEndpoints()[0]
		checkTimeout := func(name string, uploadBytes uint64, expected time.Duration) {
			startedAt := time.Now()
			pool.watchEndpoint(target, uploadBytes, timeouts)
			if elapsed := (<-timeouts).Sub(startedAt); elapsed != expected {
				t.Errorf("%s: the timeout is %v, expected %v", name, elapsed, expected)
			}
		}
		checkTimeout("small upload", smallUploadBytes, 30*time.Millisecond)
		pool.watchEndpoint(target, 0, timeouts)()
		checkTimeout("large upload after a stopped watch", smallUploadBytes+slowTransferRate, 1030*time.Millisecond)
		sentAt := time.Now()
		time.AfterFunc(25*time.Millisecond, func() { pool.recordAcknowledgement(target, sentAt) })
		checkTimeout("another upload is acknowledged after 25 ms", 0, 75*time.Millisecond)
	})
}
