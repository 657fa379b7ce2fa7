package audit

import (
	"context"
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// isFromVersion3 reports whether a block of version 3 appended entry. No receipt says so, so it takes the answer of the majority of the endpoints that have the entry.
func isFromVersion3(ctx context.Context, cluster *client.Client, entry *pb.Entry) (bool, error) {
	balance := 0
	for _, status := range cluster.SurveyValidators(ctx).Statuses {
		switch firstHeight := status.GetFirstVersion3Height(); {
		case status.GetLogSize() <= entry.GetIndex():
		case firstHeight != 0 && firstHeight <= entry.GetHeight():
			balance++
		default:
			balance--
		}
	}
	if balance == 0 {
		return false, fmt.Errorf("no majority of the endpoints reports the protocol version of entry %d", entry.GetIndex())
	}
	return balance > 0, nil
}
