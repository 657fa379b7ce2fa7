package client

import (
	"context"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// watchStorage releases the submission's slot of a limited window once ingress reports the proposal as stored.
// A hedge does that at another endpoint. Without a usable one, each submission would hold its slot until its decision.
func (s *submission) watchStorage(ctx context.Context, ingress *endpoint) (stop func()) {
	pool := s.client.pool
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(baseStorageDelay, func() {
		ctx, _ := trackResponder(ctx) // The lookups are no progress of the upload.
		for delay := baseStorageDelay; ctx.Err() == nil && s.ingress.Load() != nil; delay = min(2*delay, baseHedgeDelay) {
			if pool.window.isLimited() && !pool.hasOtherHealthyEndpoint(ingress) {
				// The upload reports any failure of ingress.
				if response, err := lookUpProposal(ctx, ingress, s.proposalID, nil); err == nil && response.GetState() >= pb.ProposalState_PROPOSAL_STATE_STORED {
					s.releaseSlot(true)
					return
				}
			}
			clock.Sleep(ctx, delay)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (p *pool) hasOtherHealthyEndpoint(target *endpoint) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.listEndpoints(), func(other *endpoint) bool { return other != target && other.avoidUntil.IsZero() })
}
