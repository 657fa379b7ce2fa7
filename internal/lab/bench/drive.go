package bench

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/clock"
)

const (
	// buildLeadTime is how long before its send time a proposal is built.
	buildLeadTime = 250 * time.Millisecond
	// maxOutstanding bounds the generator's memory. At the limit arrivals start late, which counts as latency.
	maxOutstanding = 150_000
)

// Drive calls submit for each arrival at its scheduled time after start, whether or not earlier calls have returned.
// It returns when all calls have.
func Drive(ctx context.Context, start time.Time, arrivals iter.Seq[Arrival], submit func(context.Context, Arrival, Proposal)) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxOutstanding)
	for arrival := range arrivals {
		scheduled := start.Add(arrival.Offset)
		if !clock.Sleep(groupContext, time.Until(scheduled.Add(-buildLeadTime))) {
			break
		}
		group.Go(func() error {
			proposal, err := arrival.Build()
			if err != nil || !clock.Sleep(groupContext, time.Until(scheduled)) {
				return err
			}
			if proposal.items != nil {
				if proposal.Bundle, err = bundle.New(proposal.items); err != nil {
					return err
				}
			}
			submit(groupContext, arrival, proposal)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
