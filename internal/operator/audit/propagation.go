package audit

import (
	"context"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/clock"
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
