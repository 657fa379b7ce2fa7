package audit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const blockVersionTimeout = 3 * time.Second

// isFromVersion3 reports whether a block of version 3 appended entry. No receipt says so, so it takes the answer of the majority of the endpoints that have the entry.
func isFromVersion3(ctx context.Context, cluster *client.Client, entry *pb.Entry) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, blockVersionTimeout)
	defer cancel()
	var balance atomic.Int64
	var group sync.WaitGroup
	for index := range cluster.GetEndpoints() {
		group.Go(func() {
			status, err := cluster.GetStatus(ctx, index)
			if err != nil || status.GetLogSize() <= entry.GetIndex() {
				return
			}
			if firstHeight := status.GetFirstVersion3Height(); firstHeight != 0 && firstHeight <= entry.GetHeight() {
				balance.Add(1)
			} else {
				balance.Add(-1)
			}
		})
	}
	group.Wait()
	if balance.Load() == 0 {
		return false, fmt.Errorf("no majority of the endpoints reports the protocol version of entry %d", entry.GetIndex())
	}
	return balance.Load() > 0, nil
}
