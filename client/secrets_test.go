package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const examplePassword = "DB_PASSWORD=example-value"

func TestSecretIsNeverSent(t *testing.T) {
	t.Parallel()
	shared := newMockLog()
	c, validators := startCluster(t, shared, answerHonestly, answerHonestly, answerHonestly, answerHonestly)
	ctx, request := newContext(t, testTimeout), newRequest("resource")
	require.NoError(t, c.CheckSecrets(ctx, request))
	request.Bundle = require.Value(bundle.New(append(request.Bundle.ListItems(), bundle.Item{Name: "own.txt", Kind: "note", Content: []byte(examplePassword)})))
	_, submitErr := c.Submit(ctx, request)
	require.ErrorIs(t, submitErr, ErrSecret)
	_, detachedErr := c.SubmitDetached(ctx, request)
	_, noteErr := c.ClaimExemptions(ctx, "", examplePassword)
	_, claimIDErr := c.ClaimExemptions(ctx, examplePassword, "")
	_, actionErr := c.SubmitAction(ctx, &pb.SignedAction{Action: &pb.Action{Reason: examplePassword}})
	for _, err := range []error{c.CheckSecrets(ctx, request), detachedErr, noteErr, claimIDErr, actionErr} {
		require.ErrorIs(t, err, ErrSecret)
	}

	// A version without the scan has decided the request.
	index := shared.decide(require.Value(c.SignRequest(request, false)))
	require.NoError(t, c.CheckSecrets(ctx, request))
	if decision := require.Value(c.Submit(ctx, request)); decision.Index != index || countSubmits(validators) != 0 {
		t.Errorf("the retry has index %d after %d uploads, expected index %d and no upload", decision.Index, countSubmits(validators), index)
	}
}

func TestRepeatedRequestIsNotScannedAgain(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly, answerHonestly, answerHonestly)
	request := newRequest("repeated")
	require.Value(c.Submit(newContext(t, testTimeout), request))
	for index := range 10_000 { // These evict the request from the scanner's cache.
		require.NoError(t, Request{IdempotencyKey: strconv.Itoa(index)}.CheckSecrets())
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // A scan would fail.
	require.NoError(t, c.CheckSecrets(ctx, request))
}

func TestSubmissionReportsItsScan(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if submission, isSubmission := request.(*pb.SubmitRequest); isSubmission && submission.GetScannedRulesId() != secrets.RulesID {
			t.Errorf("scanned_rules_id is %q, expected %q", submission.GetScannedRulesId(), secrets.RulesID)
		}
		return honest()
	})
	require.Value(c.Submit(newContext(t, testTimeout), newRequest("a")))
}

func TestNewClientScansWhileItAwaitsItsFirstHint(t *testing.T) {
	t.Parallel()
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		delayAnswer := func(_ context.Context, _ any, honest func() (any, error)) (any, error) {
			time.Sleep(time.Millisecond)
			return honest()
		}
		c, validators := newSteeredInProcessCluster(slices.Repeat([]behavior{delayAnswer}, 4)...)
		ctx, request := newContext(t, testTimeout), newRequest("resource")
		if !c.pool.scanBeforeFirstHint(ctx, request) {
			t.Error("a new client has not scanned a clean request before its hint")
		}
		request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "a", Kind: "note", Content: []byte(examplePassword)}}))
		if _, err := c.Submit(ctx, request); !errors.Is(err, ErrSecret) || countSubmits(validators) != 0 {
			t.Errorf("error is %v after %d uploads, expected ErrSecret and none", err, countSubmits(validators))
		}
		if c.pool.scanBeforeFirstHint(ctx, newRequest("later")) {
			t.Error("a client with a hint has scanned before selecting its ingress")
		}
	})
}

func TestSubmissionLeavesTheQueueOfScansAtItsDeadline(t *testing.T) {
	t.Parallel()
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		c, validators := newInProcessCluster(newMockLog(), answerHonestly)
		for range cap(c.pool.scanSlots) {
			c.pool.scanSlots <- struct{}{}
		}
		_, err := c.Submit(newContext(t, time.Second), newRequest("a"))
		if !errors.Is(err, context.DeadlineExceeded) || countSubmits(validators) != 0 {
			t.Errorf("error is %v after %d uploads, expected the deadline and none", err, countSubmits(validators))
		}
		<-c.pool.scanSlots
		requireDecision(t, c, "b")
	})
}
