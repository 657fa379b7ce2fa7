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

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/load"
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
		p, first := newPacer(2), &endpoint{}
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
		p := newPacer(1)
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
