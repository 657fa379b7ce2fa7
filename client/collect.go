package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A cached configuration is refreshed in the background from configurationRefreshAge on, and is not used from maxConfigurationAge on.
const configurationRefreshAge, maxConfigurationAge = 2 * time.Second, 10 * time.Second

type configurationCache struct {
	latest  atomic.Pointer[fetchedConfiguration]
	fetches singleflight.Group
}

type fetchedConfiguration struct {
	log         *genesis.Log
	requestedAt time.Time
}

// CollectEvidence requests evidence for change from the attestors that its policy names, at the addresses of Config.Attestors.
// caller is the party for which the client acts, or "". See attestor.Collector.CollectEvidence for the result.
func (c *Client) CollectEvidence(ctx context.Context, change *pb.Change, caller string, ownItems ...bundle.Item) (*bundle.Bundle, error) {
	log, err := c.GetRecentConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	return c.collector.CollectEvidence(ctx, log, change, caller, ownItems...)
}

// GetRecentConfiguration returns a configuration that was in force at most 10 s before the call. Frequent calls do not wait for the cluster.
func (c *Client) GetRecentConfiguration(ctx context.Context) (*genesis.Log, error) {
	cached := c.configuration.latest.Load()
	if cached != nil && clock.MeasureAge(cached.requestedAt) < configurationRefreshAge {
		return cached.log, nil
	}
	results := c.configuration.fetches.DoChan("", func() (any, error) { return c.refreshConfiguration() })
	if cached != nil && clock.MeasureAge(cached.requestedAt) < maxConfigurationAge {
		return cached.log, nil
	}
	select {
	case result := <-results:
		return result.Val.(*genesis.Log), result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("fetch the configuration in force: %w", ctx.Err())
	}
}

// refreshConfiguration has its own timeout, because several calls share its result.
func (c *Client) refreshConfiguration() (*genesis.Log, error) {
	requestedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), maxConfigurationAge)
	defer cancel()
	state, err := c.GetGovernance(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetch the configuration in force: %w", err)
	}
	if cached := c.configuration.latest.Load(); cached != nil && cached.log.Sequence == state.Log.Sequence && cached.log.GetDigest() == state.Log.GetDigest() {
		state.Log = cached.log // Its policies are already compiled.
	}
	c.configuration.latest.Store(&fetchedConfiguration{log: state.Log, requestedAt: requestedAt})
	return state.Log, nil
}
