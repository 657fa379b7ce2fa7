package main

import (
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
