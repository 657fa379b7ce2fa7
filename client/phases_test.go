package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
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
	c.pool.dialer.dial = func(context.Context, string, string) (net.Conn, error) {
		connection, _ := net.Pipe()
		return connection, nil
	}
	return c, validators
}

// newHintedClient returns an in-process client that has a hint with a storage delay of 90 ms.
func newHintedClient(behaviors ...behavior) *Client {
	c, _ := newInProcessCluster(newMockLog(), behaviors...)
	c.pool.recordHint(nil, &pb.IngressHint{Epoch: 1, StorageDelayMs: 90})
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
		"two silent validators": {[]behavior{staySilent, staySilent, reportDelay(90)}, 60, 61},
		"one slow validator":    {[]behavior{staySilent, reportDelay(1000), reportDelay(90)}, 30, 136},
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

// sendProgress is an interim response of an in-process validator.
func sendProgress(ctx context.Context) {
	_ = httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil) // It fails only for a third one.
}

func TestEachPhaseHasOneTimeout(t *testing.T) {
	for progress, expectedMs := range []int64{30, 180, 1000} {
		synctest.Test(t, func(t *testing.T) {
			c, startedAt := newHintedClient(func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
				for range progress {
					sendProgress(ctx)
				}
				return staySilent(ctx, request, honest)
			}, answerHonestly), time.Now()
			c.pool.meanLatency = float64(500 * time.Millisecond)
			if requireDecision(t, c, "a"); time.Since(startedAt).Milliseconds() != expectedMs {
				t.Errorf("after %d false reports the decision took %v, expected %d ms", progress, time.Since(startedAt), expectedMs)
			}
		})
	}
}

func TestBurstThatProgressesIsUploadedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := make(chan struct{}, 1)
		c := newHintedClient(func(ctx context.Context, _ any, honest func() (any, error)) (any, error) {
			link <- struct{}{}
			time.Sleep(4 * time.Millisecond)
			<-link
			sendProgress(ctx)
			time.Sleep(90 * time.Millisecond)
			return honest()
		}, answerHonestly)
		var calls sync.WaitGroup
		for index := range batchSize {
			calls.Go(func() { requireDecision(t, c, fmt.Sprint("resource-", index)) })
		}
		if calls.Wait(); c.GetCounters() != (Counters{}) {
			t.Errorf("counters are %+v, expected zeros", c.GetCounters())
		}
	})
}
