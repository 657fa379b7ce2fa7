package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxAdmissionWait bounds the time for which an overload postpones ErrSecret, and the lookup of an earlier decision.
	maxAdmissionWait = 10 * time.Second
	// maxSharedRefusalTime bounds the time for which a refusal also applies to the client's other submissions. It is
	// the time in which an overloaded ingress works off its queue.
	maxSharedRefusalTime = 250 * time.Millisecond
)

// waitForAdmission precedes the scan and the upload while validators refuse the client, so that a refused submission
// costs at most one small request. It returns the ingress for the upload, and whether that would admit it.
// It fails only if ctx ends. The upload reports any other error.
func (s *submission) waitForAdmission(ctx context.Context, first *endpoint) (_ *endpoint, isAdmitted bool, _ error) {
	pool := s.client.pool
	waitContext, cancel := context.WithTimeout(ctx, maxAdmissionWait)
	defer cancel()
	startedAt := time.Now()
	ingress, err := execute(waitContext, pool, operation[*endpoint]{
		send: func(ctx context.Context, target *endpoint, _ []*sentRequest) (*endpoint, error) {
			// A later refusal may be due to the short time that this call has left.
			err := pool.checkAdmission(ctx, target, time.Since(startedAt) < maxSharedRefusalTime)
			if err != nil && ctx.Err() == nil {
				s.releaseIngress()
			}
			return target, err
		},
		first: first, hedgeDelay: baseHedgeDelay, getDeadline: pool.getPhaseDeadline, rankEndpoint: pool.rankIngress,
		budget: pool.budget, usesFallbacks: true,
	})
	switch {
	case err == nil:
		s.releaseIngress()
		pool.reacquireIngress(ingress)
		s.ingress.Store(ingress)
		return ingress, true, nil
	case ctx.Err() != nil:
		return nil, false, err
	default:
		return first, false, nil
	}
}

// checkAdmission returns the error with which target would refuse a submission. Its request names no proposal, because
// it precedes the scan for secrets. With sharesRefusal, a refusal also answers the next calls, for the delay it names.
func (p *pool) checkAdmission(ctx context.Context, target *endpoint, sharesRefusal bool) error {
	retryDelay := time.Duration(0)
	err := runInSlot(ctx, target.lookupSlots, func() error {
		if retryDelay = p.getSharedRetryDelay(target); retryDelay > 0 {
			return nil
		}
		response, err := target.getService().GetDecision(ctx,
			&pb.GetDecisionRequest{Selector: selectProposal(signing.Digest{}), BeforeSubmit: true})
		if err != nil && findUnverifiedError(err) == nil {
			return err
		}
		p.recordHint(target, response.GetIngressHint())
		if retryDelay = time.Duration(response.GetRetryAfterMs()) * time.Millisecond; sharesRefusal && retryDelay > 0 {
			p.shareRefusal(target, retryDelay)
		}
		return nil
	})
	if err == nil && retryDelay > 0 {
		err = rpc.NewRetryableError(connect.CodeResourceExhausted, errOverloaded, retryDelay)
	}
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		rpc.ReportRefusal(ctx)
	}
	return err
}

func (p *pool) shareRefusal(target *endpoint, retryDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.sharedRetryDelay, target.sharedUntil = retryDelay, time.Now().Add(min(retryDelay, maxSharedRefusalTime))
}

// getSharedRetryDelay returns the delay that a refusal of shareRefusal has named while that applies, and otherwise 0.
func (p *pool) getSharedRetryDelay(target *endpoint) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(target.sharedUntil) {
		return target.sharedRetryDelay
	}
	return 0
}

// reacquireIngress is acquireIngress for a given endpoint.
func (p *pool) reacquireIngress(ingress *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ingress.usedAt = time.Now()
	ingress.unstoredCount++
	p.unstoredCount++
}
