package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const leasePollInterval = 2 * time.Second

// ErrNoReadLease describes a log whose reachable validators all refuse to serve evidence.
var ErrNoReadLease = errors.New("no validator has a read lease; if the log has lost its quorum for good, restart the remaining validators with --read-only")

// WatchReadLeases calls onLoss whenever the validators begin to refuse evidence. It returns ErrNoReadLease once that has
// lasted for timeout, and nil when ctx ends. A ready validator needs no lease, because it can pass a read barrier.
func WatchReadLeases(ctx context.Context, cluster *client.Client, timeout time.Duration, onLoss func()) error {
	servedAt, wasLost := time.Now(), false
	for clock.Sleep(ctx, leasePollInterval) {
		answers := slices.DeleteFunc(cluster.SurveyValidators(ctx).Statuses, func(status *pb.GetStatusResponse) bool { return status == nil })
		isLost := len(answers) > 0 && ctx.Err() == nil &&
			!slices.ContainsFunc(answers, func(status *pb.GetStatusResponse) bool { return status.GetReady() || status.GetHasEvidenceLease() })
		switch {
		case !isLost:
			servedAt = time.Now()
		case !wasLost:
			onLoss()
		case time.Since(servedAt) >= timeout:
			return ErrNoReadLease
		}
		wasLost = isLost
	}
	return nil
}
