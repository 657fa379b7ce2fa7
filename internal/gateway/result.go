package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Other instances read these parts of a result's note.
const (
	unforwardedNote  = "not forwarded"
	repeatableMarker = "; repeatable from "
)

// lostResponseWindow is how long an equal call counts as a retry if the caller disconnected before the response.
const lostResponseWindow = 5 * time.Minute

var errNoResult = errors.New("claim has no result")

// result is the entry that closed a claim.
type result struct {
	index                  uint64
	isApplied, isForwarded bool
	// repeatableAt is the time before which the caller cannot have seen the response. An equal call that arrived earlier is a retry.
	repeatableAt time.Time
}

func parseResult(entry *verify.Decision) *result {
	r := &result{index: entry.Index, isApplied: entry.Outcome == pb.Outcome_OUTCOME_APPLIED}
	_, timestamp, hasMarker := strings.Cut(entry.GetClaim().GetNote(), repeatableMarker)
	r.isForwarded = hasMarker || r.isApplied
	var err error
	if r.repeatableAt, err = time.Parse(time.RFC3339Nano, timestamp); err != nil { // An operator has recorded it.
		r.repeatableAt = time.UnixMilli(entry.Entry.GetLedgerTimeMs()).Add(lostResponseWindow)
	}
	return r
}

func (r *result) describeOutcome() string {
	if r.isApplied {
		return fmt.Sprintf("entry %d records it as applied", r.index)
	}
	return fmt.Sprintf("entry %d records it as failed", r.index)
}

// findResult returns client.ErrNotFound if authorization is unclaimed, and errNoResult if its claim is open.
func (e *exchange) findResult(ctx context.Context, authorization *verify.Decision) (*result, error) {
	if recording, isOwn := e.results.Get(authorization.Index); isOwn {
		if own, err := recording.waitForValue(ctx); err == nil {
			return own, nil
		}
	}
	entry, err := e.cluster.GetClaimState(ctx, getClaimID(authorization), authorization.Index)
	if err == nil && entry.GetClaim().GetKind() == pb.ClaimKind_CLAIM_KIND_FAILED { // "declog record --failed" leaves the claim open.
		entry, err = e.cluster.CloseClaim(ctx, getClaimID(authorization), authorization.Index, false, fmt.Sprintf("entry %d records the failure", entry.Index))
	}
	if err != nil {
		return nil, err
	} else if entry.Outcome == pb.Outcome_OUTCOME_CLAIMED {
		return nil, errNoResult
	}
	return parseResult(entry), nil
}

func (e *exchange) recordUnforwarded(authorization *verify.Decision) {
	e.recordOutcome(authorization, outcome{note: unforwardedNote})
}

func (e *exchange) recordForwarded(authorization *verify.Decision, forwarded outcome, isCallerConnected bool) {
	repeatableAt := time.Now()
	if !isCallerConnected {
		repeatableAt = repeatableAt.Add(lostResponseWindow)
	}
	forwarded.note += repeatableMarker + repeatableAt.UTC().Format(time.RFC3339Nano)
	e.recordOutcome(authorization, forwarded)
}

// recordOutcome closes the claim in the background, so that the response does not wait for another entry.
func (e *exchange) recordOutcome(authorization *verify.Decision, final outcome) {
	e.results.Add(authorization.Index, startTask(context.Background(), &e.tasks, claimTimeout, func(ctx context.Context) (*result, error) {
		time.Sleep(final.settleTime)
		entry, err := e.cluster.CloseClaim(ctx, getClaimID(authorization), authorization.Index, final.isApplied, final.note)
		if err != nil {
			e.reportUnrecorded(authorization, fmt.Errorf("record applied=%t with the note %q: %w", final.isApplied, final.note, err))
			return nil, err
		}
		return parseResult(entry), nil
	}))
}

func (p *pipeline) reportUnrecorded(authorization *verify.Decision, cause error) {
	p.metrics.unrecordedResults.Inc()
	p.logger.Error("claim has no result; check the upstream server, then run declog record", "entry", authorization.Index, "claim_id", getClaimID(authorization), "error", cause)
}
