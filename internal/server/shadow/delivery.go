package shadow

import (
	"context"
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxRequestCount is the number of unanswered requests after which a case counts as an abstention.
const maxRequestCount = 3

// Candidate shares no slot or connection with the judge in force, and ends each call after a timeout.
type Candidate interface {
	// JudgeIfPermitted runs checkDelivery immediately before each request, and sends none after its error.
	JudgeIfPermitted(ctx context.Context, c *justification.Case, checkDelivery func(context.Context) error) (judge.Judgment, error)
}

// delivery sends one case to the candidate. A case that has reached it gets a verdict unless a redaction intervenes,
// because skipping it would hide the cases on which the candidate fails.
type delivery struct {
	options *Options
	sample  sample
	// requestCount is the number of requests that the candidate may have received.
	requestCount int
	// latency is that of the last request.
	latency time.Duration
}

func (d *delivery) callUntilAnswered(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	var redactionErr error
	var startedAt time.Time
	checkDelivery := func(ctx context.Context) error {
		if redactionErr = d.options.CheckRedactions(ctx, d.sample.index, c.Bundle.Manifest); redactionErr == nil {
			d.requestCount, startedAt = d.requestCount+1, time.Now()
		}
		return redactionErr
	}
	for {
		earlierCount := d.requestCount
		startedAt = time.Now()
		judgment, err := d.options.Candidate.JudgeIfPermitted(ctx, c, checkDelivery)
		if d.latency = time.Since(startedAt); errors.Is(err, judge.ErrNotSent) {
			d.requestCount = max(d.requestCount-1, earlierCount)
		}
		if err == nil || redactionErr != nil || d.requestCount == 0 {
			return judgment, err
		}
		retryDelay := max(judge.GetRetryDelay(err), failureDelay)
		if d.requestCount >= maxRequestCount || d.sample.isExpired(time.Now().Add(retryDelay)) {
			return judge.Judgment{Vote: judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE)}, nil
		}
		if !clock.Sleep(ctx, retryDelay) {
			return judge.Judgment{}, ctx.Err()
		}
	}
}
