package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestRefusedCallsOfOneClientShareTheirBackoff(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		const callCount = 120
		overloadEnd := time.Now().Add(callCount * time.Second)
		var refusalCount atomic.Int64
		refuseDuringOverload := func(_ context.Context, _ any, honest func() (any, error)) (any, error) {
			if time.Now().After(overloadEnd) {
				return honest()
			}
			refusalCount.Add(1)
			return nil, rpc.NewRetryableError(connect.CodeResourceExhausted, errOverloaded, time.Second)
		}
		c := newInProcessClient(newMockLog(), slices.Repeat([]behavior{refuseDuringOverload}, 16)...)
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() {
				// The last calls have more than maxOverloadBackoff left when the overload ends.
				if _, err := c.Submit(newContext(t, 8*time.Second), newRequest(fmt.Sprint("resource-", index))); err != nil && index >= callCount-2 {
					t.Errorf("call %d failed: %v", index, err)
				}
			})
			time.Sleep(time.Second)
		}
		if calls.Wait(); refusalCount.Load() > callCount {
			t.Errorf("%d requests were refused, expected at most one for each of %d calls", refusalCount.Load(), callCount)
		}
	})
}

func TestPacingNeedsAQuorumOfRefusalsAndEndsWithAdmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, first := newPacer(func() int { return 2 }), &endpoint{}
		checkPacing := func(expected bool) error {
			if p.reserveAttempt(time.Now()); (p.reserveAttempt(time.Now()) > 0) != expected {
				return fmt.Errorf("interval is %v, expected pacing = %t", p.interval, expected)
			}
			return nil
		}
		for range 10 {
			p.recordRefusal(first, maxOverloadBackoff)
		}
		require.NoError(t, checkPacing(false))
		p.recordRefusal(&endpoint{}, maxOverloadBackoff)
		require.NoError(t, checkPacing(true))
		for range 3 {
			p.recordAdmission()
		}
		require.NoError(t, checkPacing(false))
	})
}

func TestPacingPermitsTheRecentRateOfAdmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const admissionInterval = 150 * time.Millisecond
		p := newPacer(func() int { return 1 })
		for range 100 {
			time.Sleep(admissionInterval)
			p.recordAdmission()
		}
		for index := range 10 {
			p.recordRefusal(&endpoint{}, maxOverloadBackoff)
			if time.Sleep(admissionInterval); p.reserveAttempt(time.Now()) > 0 {
				t.Errorf("the attempt after refusal %d must wait for more than %v", index, admissionInterval)
			}
		}
	})
}

func TestRefusalsForFullJudgesStartNoPacing(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		gate := load.NewGate()
		gate.SetLimits(load.Limits{MaxUnstored: 1})
		overload, _ := errors.AsType[*load.OverloadError](gate.CheckClient("client"))
		c := newInProcessClient(newMockLog(), func(context.Context, any, func() (any, error)) (any, error) {
			return nil, rpc.NewRetryableError(connect.CodeResourceExhausted, overload, overload.RetryAfter)
		})
		_, err := c.Submit(newContext(t, 5*time.Second), newRequest("resource"))
		if require.ErrorIs(t, err, context.DeadlineExceeded); c.pool.pacer.interval != 0 {
			t.Errorf("interval is %v, expected 0", c.pool.pacer.interval)
		}
	})
}

func refuseSubmissions(_ context.Context, request any, honest func() (any, error)) (any, error) {
	if _, isSubmit := request.(*pb.SubmitRequest); isSubmit {
		return nil, rpc.NewRetryableError(connect.CodeResourceExhausted, errOverloaded, time.Second)
	}
	return honest()
}

// countFailedCalls starts a call with a timeout of 5 s every 400 ms for 48 s, and counts the failures of those that began after countFrom.
func countFailedCalls(t *testing.T, c *Client, countFrom time.Time) int64 {
	var calls sync.WaitGroup
	var failureCount atomic.Int64
	for index := range 120 {
		calls.Go(func() {
			isCounted := time.Now().After(countFrom)
			if _, err := c.Submit(newContext(t, 5*time.Second), newRequest(fmt.Sprint("resource-", index))); err != nil && isCounted {
				failureCount.Add(1)
			}
		})
		time.Sleep(400 * time.Millisecond)
	}
	calls.Wait()
	return failureCount.Load()
}

func TestLiarsDoNotProlongPacing(t *testing.T) {
	getFixture()
	for liarCount := 1; liarCount <= 2; liarCount++ {
		synctest.Test(t, func(t *testing.T) {
			overloadEnd := time.Now().Add(15 * time.Second)
			behaviors := slices.Repeat([]behavior{refuseSubmissions}, 16)
			for index := liarCount; index < len(behaviors); index++ {
				behaviors[index] = func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
					if time.Now().After(overloadEnd) {
						return honest()
					}
					return refuseSubmissions(ctx, request, honest)
				}
			}
			c, _ := newInProcessCluster(newMockLog(), behaviors...)
			if count := countFailedCalls(t, c, overloadEnd.Add(5*time.Second)); count > 0 {
				t.Errorf("with %d liars, %d calls failed that began over 5 s after the overload", liarCount, count)
			}
		})
	}
}

func TestPacingNeedsMoreRefusersThanMayLie(t *testing.T) {
	fixture := genesistest.New(48, signing.Ed25519Verifier{})
	var addresses []string
	for index := range fixture.Validators {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", index+1))
	}
	c := require.Value(New(fixture.Log, genesistest.ClientName, fixture.ClientKey, addresses))
	defer c.Close()
	synctest.Test(t, func(t *testing.T) {
		p, liarCount := c.pool.pacer, c.pool.getClaimQuorum()-1
		checkPacing := func(refuserCount int, expected bool) {
			t.Helper()
			for _, refuser := range c.pool.listEndpoints()[:refuserCount] {
				p.recordRefusal(refuser, maxOverloadBackoff)
			}
			if p.reserveAttempt(time.Now()); (p.reserveAttempt(time.Now()) > 0) != expected {
				t.Errorf("%d endpoints refuse and %d may lie, expected pacing = %t", refuserCount, liarCount, expected)
			}
		}
		checkPacing(liarCount, false)
		checkPacing(liarCount+1, true)
		time.Sleep(3 * time.Second)
		checkPacing(liarCount, true)
		time.Sleep(3 * time.Second)
		checkPacing(liarCount, false)
	})
}

func TestPacedAttemptAvoidsTheIngressesThatRefused(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		c, _ := newInProcessCluster(newMockLog(), slices.Repeat([]behavior{answerHonestly}, 16)...)
		endpoints := c.pool.listEndpoints()
		for _, index := range []int{0, 1, 5} {
			c.pool.pacer.recordRefusal(endpoints[index], maxOverloadBackoff)
		}
		if selected, _ := c.pool.acquireIngress(0); selected != endpoints[2] {
			t.Errorf("ingress %d was selected, expected 2", slices.Index(endpoints, selected))
		}
	})
}
