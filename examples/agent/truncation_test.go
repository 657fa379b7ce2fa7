package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func countMockTokens(systemPrompt, prompt string) int {
	const templateTokens = 30
	return templateTokens + (len(systemPrompt)+2)/3 + (len(prompt)+2)/3
}

// newLimitedJudge returns a judge whose server reads truncate(count) tokens of a prompt that exceeds contextTokens, and refuses it if that is 0.
func newLimitedJudge(t *testing.T, contextTokens int, truncate func(tokenCount int) int) (*modelJudge, *atomic.Int64) {
	requestCount := &atomic.Int64{}
	api := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		var chat chatRequest
		_ = json.NewDecoder(request.Body).Decode(&chat)
		tokenCount := countMockTokens(chat.Messages[0].Content, chat.Messages[1].Content)
		if tokenCount > contextTokens {
			tokenCount = truncate(tokenCount)
		}
		if tokenCount == 0 {
			response.WriteHeader(http.StatusBadRequest)
		}
		_, _ = response.Write([]byte(formatCompletion(endorsement, "stop", tokenCount)))
	}))
	t.Cleanup(api.Close)
	return require.Value(newModelJudge(api.URL, "m", "", 400_000)), requestCount
}

func TestSmallTruncationIsDetected(t *testing.T) {
	for _, repeatCount := range []int{1_000, 105_000} {
		c := buildCase(t, strings.Repeat("123", repeatCount))
		promptTokens := countMockTokens(buildSystemPrompt(c.Policy), require.Value(buildUserPrompt(c, 400_000)))
		for limit, expected := range map[int]pb.Verdict{promptTokens: pb.Verdict_VERDICT_ENDORSE, promptTokens - 6: pb.Verdict_VERDICT_ABSTAIN} {
			for name, truncate := range map[string]func(int) int{
				"keeps the context length": func(int) int { return limit },
				"keeps half of it":         func(int) int { return limit / 2 },
				"drops blocks":             func(tokenCount int) int { return limit/2 + tokenCount%(limit/2) },
			} {
				agent, _ := newLimitedJudge(t, limit, truncate)
				for range 2 {
					if actual := require.Value(agent.Judge(t.Context(), c)).Vote.GetVerdict(); actual != expected {
						t.Errorf("verdict for %d of %d tokens is %v if the server %s, expected %v", limit, promptTokens, actual, name, expected)
					}
				}
			}
		}
	}
}

func TestCompletePromptNeedsFewRequests(t *testing.T) {
	const caseCount = 5
	for limit, expected := range map[int]int64{128_000: caseCount + 1, 4096: 4*caseCount + 1} {
		agent, requestCount := newLimitedJudge(t, limit, func(int) int { return 0 })
		for range caseCount {
			if judgment := require.Value(agent.Judge(t.Context(), buildCase(t, "note"))); judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE {
				t.Errorf("judgment with a context of %d tokens is %+v, expected an endorsement", limit, judgment)
			}
		}
		if requestCount.Load() != expected {
			t.Errorf("a context of %d tokens takes %d requests, expected %d", limit, requestCount.Load(), expected)
		}
	}
}

func TestShorterContextIsDetectedAfterTheBoundExpires(t *testing.T) {
	agent, _ := newLimitedJudge(t, 10_000, func(int) int { return 10_000 })
	agent.contextBound.model, agent.contextBound.tokenCount = "m", 128_000
	if judgment := require.Value(agent.Judge(t.Context(), buildCase(t, strings.Repeat("123", 10_000)))); judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ABSTAIN {
		t.Errorf("judgment is %+v, expected an abstention", judgment)
	}
}

// interceptingTransport answers with status 429 if isRateLimited, which receives the number of the request, starting at 1.
type interceptingTransport struct {
	requestCount  atomic.Int64
	isRateLimited func(requestNumber int64) bool
}

func (transport *interceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if transport.isRateLimited(transport.requestCount.Add(1)) {
		return &http.Response{StatusCode: http.StatusTooManyRequests, Body: http.NoBody}, request.Body.Close()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func checkEndorsement(t *testing.T, agent *modelJudge, note string) {
	t.Helper()
	if judgment, err := agent.Judge(t.Context(), buildCase(t, note)); err != nil || judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE {
		t.Errorf("judgment is %+v with error %v, expected an endorsement", judgment, err)
	}
}

func TestRateLimitedProbeKeepsTheVerdict(t *testing.T) {
	for contextTokens, expected := range map[int]int64{128_000: 2, 4096: 5} {
		agent, requestCount := newLimitedJudge(t, contextTokens, func(int) int { return 0 })
		agent.httpClient.Transport = &interceptingTransport{isRateLimited: func(number int64) bool { return number == 2 || number == 4 }}
		checkEndorsement(t, agent, "note")
		if requestCount.Load() != expected {
			t.Errorf("a context of %d tokens takes %d admitted requests, expected %d", contextTokens, requestCount.Load(), expected)
		}
	}
}

func TestMeasurementContinuesAfterItsCaseIsCancelled(t *testing.T) {
	agent, requestCount := newLimitedJudge(t, 128_000, func(int) int { return 0 })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	agent.httpClient.Transport = &interceptingTransport{isRateLimited: func(number int64) bool {
		if number == 2 {
			cancel()
		}
		return false
	}}
	_, _ = agent.Judge(ctx, buildCase(t, "note"))
	checkEndorsement(t, agent, "note")
	if requestCount.Load() != 3 {
		t.Errorf("two cases take %d requests, expected 3", requestCount.Load())
	}
}

func TestRefusedFillerDoesNotPreventAShorterOne(t *testing.T) {
	agent, requestCount := newLimitedJudge(t, 128_000, func(int) int { return 0 })
	checkEndorsement(t, agent, strings.Repeat("123", 29_000))
	agent.contextBound.tokenCount = 0
	requestCount.Store(0)
	checkEndorsement(t, agent, "note")
	if requestCount.Load() != 2 {
		t.Errorf("the small case takes %d requests, expected 2", requestCount.Load())
	}
}

func TestPaddedRequestAboveTheTokenLimitIsAbandonedEarly(t *testing.T) {
	agent, _ := newLimitedJudge(t, 128_000, func(int) int { return 0 })
	var paddedCount atomic.Int64
	agent.httpClient.Transport = &interceptingTransport{isRateLimited: func(int64) bool {
		return len(agent.measurementSemaphore) > 0 && paddedCount.Add(1) > 0
	}}
	checkEndorsement(t, agent, "note")
	if count := paddedCount.Load(); count > 3 {
		t.Errorf("the verdict waited for %d padded requests, expected at most 3", count)
	}
	checkEndorsement(t, agent, "note")
}
