package client

import (
	"context"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

// maxClaimAge bounds the time from sending a claim of any kind to a pass. A retry gets the first answer, which knows of no later withdrawal or restriction.
const maxClaimAge = 20 * time.Second

func isLate(sentAt time.Time) bool { return clock.MeasureAge(sentAt) > maxClaimAge }

// repeatWhileLate calls request until it fails, or returns an answer that is not late. sentAt is that of the oldest request on which the answer rests.
func repeatWhileLate[T any](ctx context.Context, request func() (answer T, sentAt time.Time, err error)) (none T, _ error) {
	for {
		if answer, sentAt, err := request(); err != nil {
			return none, err
		} else if !isLate(sentAt) {
			return answer, nil
		} else if err := ctx.Err(); err != nil {
			return none, err
		}
	}
}

// Precondition is a check of the log's state that the ledger does not make for a claim. It is not safe for concurrent use.
type Precondition struct {
	Check func(context.Context) error
	// checkedAt is the start of the last Check that passed.
	checkedAt time.Time
}

// Confirm returns nil once a Check that began at most 20 s ago has passed. It repeats a Check that is older than 10 s.
func (p *Precondition) Confirm(ctx context.Context) error {
	_, err := repeatWhileLate(ctx, func() (_ struct{}, checkedAt time.Time, err error) {
		checkedAt, err = p.refreshCheck(ctx)
		return struct{}{}, checkedAt, err
	})
	return err
}

// refreshCheck returns the start of a Check that has passed, or the current time if p is nil.
func (p *Precondition) refreshCheck(ctx context.Context) (time.Time, error) {
	now := time.Now()
	if p == nil {
		return now, nil
	} else if clock.MeasureAge(p.checkedAt) > maxClaimAge/2 {
		if err := p.Check(ctx); err != nil {
			return now, err
		}
		p.checkedAt = now
	}
	return p.checkedAt, nil
}
