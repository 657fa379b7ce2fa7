package audit

import (
	"context"
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// isFromVersion reports whether entry is not below the first height of a version.
// No receipt says so, so it takes the answer of the majority of the endpoints that have the entry.
func isFromVersion(ctx context.Context, cluster *client.Client, entry *pb.Entry, getFirstHeight func(*pb.GetStatusResponse) uint64) (bool, error) {
	balance := 0
	for _, status := range cluster.SurveyValidators(ctx).ListHistoryStatuses() {
		switch firstHeight := getFirstHeight(status); {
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

// fetchUpgradeWithdrawal returns the denial of an authorization from before version 4, or nil.
func fetchUpgradeWithdrawal(ctx context.Context, cluster *client.Client, entry *pb.Entry) (*pb.ClaimRecord, error) {
	getFirstHeight := func(status *pb.GetStatusResponse) uint64 { return max(status.GetFirstVersion4Height(), 1) }
	if isVersion4, err := isFromVersion(ctx, cluster, entry, getFirstHeight); err != nil || isVersion4 {
		return nil, err
	}
	return &pb.ClaimRecord{Denial: pb.ClaimDenial_CLAIM_DENIAL_PRECEDES_UPGRADE, DeniedIndex: entry.GetIndex()}, nil
}
