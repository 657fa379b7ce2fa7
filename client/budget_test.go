package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestStoredProposalsRefillTheBudgetWithOneUsableEndpoint(t *testing.T) {
	const proposalCount = 100
	getFixture()
	for name, otherBehaviors := range map[string][]behavior{"one endpoint": nil, "second endpoint is down": {failWith(connect.CodeUnavailable)}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shared, overloadEnd := newMockLog(), time.Now().Add(2*time.Second)
				storeWithoutDeciding := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
					submitted, isSubmit := request.(*pb.SubmitRequest)
					if !isSubmit {
						return honest()
					}
					if time.Now().Before(overloadEnd) {
						return nil, newMockError(connect.CodeResourceExhausted)
					}
					shared.setPending(submitted, pb.ProposalState_PROPOSAL_STATE_STORED)
					sendProgress(ctx)
					sendProgress(ctx)
					return staySilent(ctx, request, honest)
				}
				c, _ := newInProcessCluster(shared, append([]behavior{storeWithoutDeciding}, otherBehaviors...)...)
				for index := range proposalCount {
					go func() { _, _ = c.Submit(t.Context(), newRequest(fmt.Sprint("resource-", index))) }() // Only cancellation ends it.
				}
				time.Sleep(15 * time.Second)
				shared.mutex.Lock()
				defer shared.mutex.Unlock()
				if len(shared.pending) != proposalCount {
					t.Errorf("%d proposals are stored, expected %d", len(shared.pending), proposalCount)
				}
			})
		})
	}
}
