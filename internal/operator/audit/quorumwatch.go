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

const quorumPollInterval = 2 * time.Second

// ErrNoQuorum describes a log whose reachable validators all refuse reads.
var ErrNoQuorum = errors.New("no validator can confirm that it is up to date; if the log has lost its quorum for good, restart the remaining validators with --read-only")

// WatchQuorum calls onLoss whenever the validators begin to refuse reads. It returns ErrNoQuorum once that has
// lasted for timeout, and nil when ctx ends.
func WatchQuorum(ctx context.Context, cluster *client.Client, timeout time.Duration, onLoss func()) error {
	servedAt, wasLost := time.Now(), false
	for clock.Sleep(ctx, quorumPollInterval) {
		answers := slices.DeleteFunc(cluster.SurveyValidators(ctx).Statuses, func(status *pb.GetStatusResponse) bool { return status == nil })
		isLost := len(answers) > 0 && ctx.Err() == nil &&
			!slices.ContainsFunc(answers, func(status *pb.GetStatusResponse) bool { return status.GetReady() || status.GetReadOnly() })
		switch {
		case !isLost:
			servedAt = time.Now()
		case !wasLost:
			onLoss()
		case time.Since(servedAt) >= timeout:
			return ErrNoQuorum
		}
		wasLost = isLost
	}
	return nil
}
