package audit

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const propagationPollInterval = 100 * time.Millisecond

// WaitForExecution waits until each validator has executed the entry at index, or until deadline.
// It returns the names of those that have not confirmed the execution.
func WaitForExecution(ctx context.Context, cluster *client.Client, index uint64, deadline time.Time) []string {
	for {
		var unconfirmed []string
		survey := cluster.SurveyValidators(ctx)
		for position, status := range survey.Statuses {
			if status.GetLogSize() <= index {
				unconfirmed = append(unconfirmed, survey.Epoch.Validators[position].GetName())
			}
		}
		if len(unconfirmed) == 0 || !time.Now().Before(deadline) || !clock.Sleep(ctx, propagationPollInterval) {
			return unconfirmed
		}
	}
}

// WaitForPendingProposals waits, for at most timeout, until a quorum of validators have decided or dropped the proposals that
// were pending in their first answers. It calls onWait once if it has to wait. Later proposals do not prolong it.
func WaitForPendingProposals(ctx context.Context, cluster *client.Client, timeout time.Duration, onWait func()) error {
	return waitForPendingHeights(ctx, cluster, timeout, onWait, (*pb.GetStatusResponse).GetPendingHeights)
}

// WaitForPendingObservations is WaitForPendingProposals for the observations alone. The others can wait without a deadline during an outage.
func WaitForPendingObservations(ctx context.Context, cluster *client.Client, timeout time.Duration, onWait func()) error {
	return waitForPendingHeights(ctx, cluster, timeout, onWait, func(status *pb.GetStatusResponse) *pb.IndexRange {
		return cmp.Or(status.GetPendingObservationHeights(), status.GetPendingHeights())
	})
}

func waitForPendingHeights(ctx context.Context, cluster *client.Client, timeout time.Duration, onWait func(), getHeights func(*pb.GetStatusResponse) *pb.IndexRange) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	endHeights := map[string]uint64{}
	for isFirst := true; ; isFirst = false {
		survey, settledCount := cluster.SurveyValidators(ctx), 0
		for _, status := range survey.Statuses {
			if !status.GetReady() {
				continue
			}
			name, pending := status.GetValidator(), getHeights(status)
			if _, hasAnswered := endHeights[name]; !hasAnswered {
				endHeights[name] = pending.GetEnd()
			}
			if pending.GetEnd() == 0 || pending.GetFirst() >= endHeights[name] {
				settledCount++
			}
		}
		if settledCount >= survey.Epoch.Committee.GetQuorumSize() {
			return nil
		}
		if isFirst {
			onWait()
		}
		if !clock.Sleep(ctx, propagationPollInterval) {
			return fmt.Errorf("no quorum confirmed within %v that the pending proposals are decided", timeout)
		}
	}
}
