package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// BuildTimedKey returns an idempotency key with which validators search for an earlier decision only from createdAt on.
// A retry must use the same createdAt and suffix, because another key makes another proposal.
func BuildTimedKey(createdAt time.Time, suffix string) string {
	return fmt.Sprintf("%s%d:%s", search.TimedKeyPrefix, createdAt.UnixMilli(), suffix)
}

// checkKeyTime refuses a postdated timed key without a request.
func (c *Client) checkKeyTime(key string) error {
	if keyTimeMs, nowMs := search.ParseKeyTimeMs(key), time.Now().UnixMilli(); search.IsPostdated(c.log, keyTimeMs, nowMs) {
		return fmt.Errorf("%w: the idempotency key has the time %d, which is %d ms ahead; the limit is %d ms, half of the idempotency window",
			ErrInvalid, keyTimeMs, keyTimeMs-nowMs, c.log.GetIdempotencyWindowMs()/2)
	}
	return nil
}

// FindEarlierDecision searches the log for a decision on request that validators may have evicted from their index.
// It returns nil without an error if there is none. Submit does not need it, because validators make the same search.
func (c *Client) FindEarlierDecision(ctx context.Context, request Request) (*verify.Decision, error) {
	proposal, err := request.BuildProposal(c.name)
	if err != nil {
		return nil, err
	}
	boundMs := search.ComputeRetryBoundMs(proposal, search.FindAttestedTimeMs(request.Bundle.Manifest))
	if time.Now().UnixMilli()-boundMs <= c.log.GetIdempotencyWindowMs()/2 {
		return nil, nil
	}
	query := search.BuildRetryQuery(c.log, signing.HashProposal(proposal), boundMs)
	query.Client = c.name // Otherwise a gateway without the reader role would search only its own entries.
	decision, err := c.searchProposal(ctx, query, 0)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPermission) {
		return nil, nil
	}
	return decision, err
}
