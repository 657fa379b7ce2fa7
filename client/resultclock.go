package client

import (
	"context"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The date of a result must not precede its write. The local clock may be behind, ledger time lags in an idle log, and the ingress may lie.
// So the client reads the clocks of more than f validators after the write, and signs the result once its own clock has passed them.

// maxUnconfirmedClockWait is the longest wait for which the client does not ask further validators.
const maxUnconfirmedClockWait = 50 * time.Millisecond

// getMaxClockWait exceeds the lag of ledger time, so ledger time dates a result that has waited this long.
func (p *pool) getMaxClockWait() time.Duration {
	return time.Duration(p.verifier.GetLatestEpoch().Parameters.GetResponsiveWindowMs()) * time.Millisecond
}

// GetMaxClockWait returns the longest time for which a result waits for the validators' clocks before it is sent.
func (c *Client) GetMaxClockWait() time.Duration { return c.pool.getMaxClockWait() }

// datesWrite reports whether the ledger takes the date of claim for the end of a write.
func datesWrite(claim *pb.Claim) bool {
	return len(claim.GetEntryIndexes()) > 0 && (genesis.IsFinalResult(claim) || claim.GetKind() == pb.ClaimKind_CLAIM_KIND_FAILED)
}

// waitForValidatorClocks returns once the local clock has reached a time that some honest validator stated during the call, or after getMaxClockWait.
func (p *pool) waitForValidatorClocks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, p.getMaxClockWait())
	defer cancel()
	clocks := &answerSet[time.Time]{}
	target, err := p.collectClocks(ctx, clocks, p.getAgreementCount)
	if err != nil {
		<-ctx.Done()
		return
	}
	if time.Until(target) > maxUnconfirmedClockWait { // Liars cannot raise the result of a majority.
		majorityCtx, cancelMajority := context.WithDeadline(ctx, target)
		defer cancelMajority()
		if confirmed, err := p.collectClocks(majorityCtx, clocks, p.getMajorityQuorum); err == nil {
			target = confirmed
		}
	}
	if delay := time.Until(target); delay > 0 {
		clock.Sleep(ctx, delay)
	}
}

// collectClocks extends clocks to getCount answers, and returns the (f+1)-th earliest. A validator that states no time counts as the earliest.
func (p *pool) collectClocks(ctx context.Context, clocks *answerSet[time.Time], getCount func() int) (time.Time, error) {
	err := collectAnswers(ctx, p, clocks, getCount, baseHedgeDelay/4, func(ctx context.Context, target *endpoint) (time.Time, error) {
		_, err := target.getService().GetEpochs(ctx, &pb.GetEpochsRequest{KnownEpoch: p.verifier.GetLatestEpoch().GetEpoch()})
		if getResponder(ctx).getKey() == "" { // An error response has the header too.
			return time.Time{}, err
		}
		return time.UnixMilli(getResponder(ctx).clockMs.Load()), nil
	})
	if err != nil {
		return time.Time{}, err
	}
	times := clocks.listValues()
	slices.SortFunc(times, time.Time.Compare)
	return times[min(p.getAgreementCount(), len(times))-1], nil
}
