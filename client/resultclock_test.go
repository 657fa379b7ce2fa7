package client

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxClockWait is responsive_window_ms of the fixture.
const maxClockWait = 3 * time.Second

// measureResultDelay returns by how much the date of a result follows the local time before its call. f is 2, and the first validator is the ingress.
func measureResultDelay(t *testing.T, reachableCount int, clockOffsets ...time.Duration) time.Duration {
	var expiresAtMs atomic.Int64
	recordExpiry := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if submission, isClaim := request.(*pb.SubmitClaimRequest); isClaim {
			expiresAtMs.Store(submission.GetSignedClaim().GetExpiresAtMs())
		}
		return honest()
	}
	var validators []*mockValidator
	shared := newMockLog("a")
	for _, offset := range clockOffsets {
		validators = append(validators, &mockValidator{log: shared, behavior: recordExpiry, clockOffset: offset})
	}
	c := startValidators(t, validators...)
	for _, validator := range validators[reachableCount:] {
		validator.server.Close()
	}
	startedAtMs := time.Now().UnixMilli()
	require.Value(c.submitClaim(newContext(t, time.Minute), require.Value(c.buildClaim(pb.ClaimKind_CLAIM_KIND_APPLIED, "run", "", []uint64{0}))))
	return time.Duration(expiresAtMs.Load()-getFixture().Log.Parameters.GetMaxProposalLifetimeMs()/2-startedAtMs) * time.Millisecond
}

func TestResultOfASlowHolderIsNotDatedBeforeAnHonestClock(t *testing.T) {
	const lag = 400 * time.Millisecond
	for _, clockOffsets := range [][]time.Duration{{0, -time.Hour, lag, lag, lag}, {0, 0, lag}} {
		if delay := measureResultDelay(t, len(clockOffsets), clockOffsets...); delay < lag {
			t.Errorf("with the clock offsets %v, the result is dated %v after its call began, expected at least %v", clockOffsets, delay, lag)
		}
	}
}

func TestLiarsDoNotMakeAResultWaitForItsLimit(t *testing.T) {
	if delay := measureResultDelay(t, 5, time.Hour, time.Hour, 0, 0, 0); delay >= maxClockWait {
		t.Errorf("the result was signed after %v, expected less than %v", delay, maxClockWait)
	}
}

func TestResultWithTooFewClocksWaitsForLedgerTime(t *testing.T) {
	require.SkipIfShort(t)
	if delay := measureResultDelay(t, 1, 0, 0, 0); delay < maxClockWait {
		t.Errorf("the result was signed after %v, expected at least %v", delay, maxClockWait)
	}
}

func TestDeadlineDuringTheClockWaitNamesTheClockAndSendsNoResult(t *testing.T) {
	refuseClaim := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isClaim := request.(*pb.SubmitClaimRequest); isClaim {
			t.Error("the result was sent before the wait had ended")
		}
		return honest()
	}
	c := startValidators(t, &mockValidator{log: newMockLog("a"), behavior: refuseClaim, clockOffset: time.Hour})
	_, err := c.submitClaim(newContext(t, 200*time.Millisecond), require.Value(c.buildClaim(pb.ClaimKind_CLAIM_KIND_APPLIED, "run", "", []uint64{0})))
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "local clock") {
		t.Errorf("the error is %v, expected an exceeded deadline that names the local clock", err)
	}
}
