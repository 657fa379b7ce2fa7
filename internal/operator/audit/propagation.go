package audit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
)

const (
	propagationTimeout      = 10 * time.Second
	propagationPollInterval = 50 * time.Millisecond
)

// WaitForExecution waits until each reachable validator has executed the entry at index.
// It returns the endpoints that have not confirmed that.
func WaitForExecution(ctx context.Context, cluster *client.Client, index uint64) []string {
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
	defer cancel()
	unconfirmed := slices.Clone(cluster.GetEndpoints())
	var group sync.WaitGroup
	for position := range unconfirmed {
		group.Go(func() {
			for {
				status, err := cluster.GetStatus(ctx, position)
				if err == nil && status.GetLogSize() > index {
					unconfirmed[position] = ""
					return
				}
				if err != nil || !clock.Sleep(ctx, propagationPollInterval) {
					return
				}
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(unconfirmed, func(endpoint string) bool { return endpoint == "" })
}
