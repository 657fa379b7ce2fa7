package audit

import (
	"context"
	"iter"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

type searchResults = iter.Seq2[*verify.Decision, error]

// startSearch is cluster.Search that begins at once, so that several searches wait for one read barrier. It runs until ctx ends.
func startSearch(ctx context.Context, cluster *client.Client, query *pb.SearchQuery, firstIndex uint64) searchResults {
	decisions := make(chan *verify.Decision)
	var searchErr error
	go func() {
		defer close(decisions)
		for decision, err := range cluster.Search(ctx, query, firstIndex) {
			if searchErr = err; err != nil {
				return
			}
			select {
			case decisions <- decision:
			case <-ctx.Done():
				searchErr = ctx.Err()
				return
			}
		}
	}()
	return func(yield func(*verify.Decision, error) bool) {
		for decision := range decisions {
			if !yield(decision, nil) {
				return
			}
		}
		if searchErr != nil {
			yield(nil, searchErr)
		}
	}
}

// startOutcomeSearches calls startSearch for each of outcomes.
func startOutcomeSearches(ctx context.Context, cluster *client.Client, firstIndex uint64, endTimeMs int64, outcomes ...pb.Outcome) (searches []searchResults) {
	for _, outcome := range outcomes {
		searches = append(searches, startSearch(ctx, cluster, &pb.SearchQuery{Outcome: outcome, EndTimeMs: endTimeMs}, firstIndex))
	}
	return searches
}
