package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// slowTransport endorses each prompt after latency, plus latencyPerToken for each of its tokens.
type slowTransport struct {
	latency, latencyPerToken time.Duration
	requestCount             atomic.Int64
	// semaphore, if not nil, makes requests beyond its capacity wait.
	semaphore chan struct{}
}

func (transport *slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transport.requestCount.Add(1)
	if transport.semaphore != nil {
		transport.semaphore <- struct{}{}
		defer func() { <-transport.semaphore }()
	}
	var chat chatRequest
	if err := json.NewDecoder(request.Body).Decode(&chat); err != nil {
		return nil, err
	}
	tokenCount := countMockTokens(chat.Messages[0].Content, chat.Messages[1].Content)
	waitForDelay(request.Context(), transport.latency+time.Duration(tokenCount)*transport.latencyPerToken)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(formatCompletion(endorsement, "stop", tokenCount)))}, nil
}

// runWithSlowProvider runs test with a fake clock.
func runWithSlowProvider(t *testing.T, transport *slowTransport, test func(*testing.T, *modelJudge)) {
	synctest.Test(t, func(t *testing.T) {
		agent := require.Value(newModelJudge("http://127.0.0.1", "m", "", 400_000))
		agent.httpClient.Transport = transport
		test(t, agent)
		time.Sleep(2 * measurementTimeout) // A measurement outlives its case.
	})
}

// measureEndorsement returns the duration of a new agent's first call.
func measureEndorsement(t *testing.T, transport *slowTransport, evidence string) (duration time.Duration) {
	runWithSlowProvider(t, transport, func(t *testing.T, agent *modelJudge) {
		startedAt := time.Now()
		checkEndorsement(t, agent, evidence)
		duration = time.Since(startedAt)
	})
	return duration
}

func TestTruncationCheckEndsWithinTheJudgeTimeout(t *testing.T) {
	const judgeTimeout = 90 * time.Second
	for evidenceBytes, latency := range map[int]time.Duration{50_000: 62 * time.Second, 120_000: 35 * time.Second} {
		t.Run(fmt.Sprintf("%d bytes", evidenceBytes), func(t *testing.T) {
			var violation error
			if duration := measureEndorsement(t, &slowTransport{latency: latency}, strings.Repeat("1", evidenceBytes)); duration > judgeTimeout {
				violation = fmt.Errorf("the call takes %v with a latency of %v, expected at most %v", duration, latency, judgeTimeout)
			}
			knownbug.ExpectFailure(t, "CJ2", violation) // "CM2" has the same cause.
		})
	}
}

func TestSlowPaddedRequestTimesOut(t *testing.T) {
	const latencyPerToken = 1250 * time.Microsecond
	duration := measureEndorsement(t, &slowTransport{latencyPerToken: latencyPerToken}, strings.Repeat("example ", 50_000/8))
	if paddedLatency := maxFillerTokens * latencyPerToken; duration >= paddedLatency {
		t.Errorf("the call takes %v, expected less than the padded request's %v", duration, paddedLatency)
	}
}

func TestCancelledCasesShareOnePaddedRequest(t *testing.T) {
	const caseCount = 6
	transport := &slowTransport{latency: 16 * time.Second}
	runWithSlowProvider(t, transport, func(t *testing.T, agent *modelJudge) {
		for range caseCount {
			ctx, cancel := context.WithTimeout(t.Context(), 22*time.Second)
			_, _ = agent.Judge(ctx, buildCase(t, "note"))
			cancel()
		}
	})
	if count := transport.requestCount.Load(); count != caseCount+1 {
		t.Errorf("%d cases take %d requests, expected %d", caseCount, count, caseCount+1)
	}
}

func TestBurstInAProviderQueueSharesOnePaddedRequest(t *testing.T) {
	const caseCount = 12
	c := buildCase(t, strings.Repeat("1", 50_000))
	transport := &slowTransport{latency: 15 * time.Second}
	runWithSlowProvider(t, transport, func(t *testing.T, agent *modelJudge) {
		transport.semaphore = make(chan struct{}, 4)
		var calls sync.WaitGroup
		for range caseCount {
			calls.Go(func() {
				if judgment, err := agent.Judge(t.Context(), c); judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE {
					t.Errorf("vote is %v with the error %v, expected an endorsement", judgment.Vote, err)
				}
			})
		}
		calls.Wait()
		if count := transport.requestCount.Load(); count != caseCount+1 {
			t.Errorf("%d cases take %d requests, expected %d", caseCount, count, caseCount+1)
		}
	})
}
