package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// newLimitedJudge returns a judge whose server has one token per byte, and reads truncate(count) of them if they exceed actualTokens.
func newLimitedJudge(t *testing.T, configuredTokens, actualTokens int, truncate func(tokenCount int) int) *modelJudge {
	api := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var chat chatRequest
		require.NoError(t, json.NewDecoder(request.Body).Decode(&chat))
		tokenCount := 30 + len(strings.ReplaceAll(chat.Messages[0].Content+chat.Messages[1].Content, fillerToken, " "))
		if tokenCount > actualTokens {
			tokenCount = truncate(tokenCount)
		}
		_, _ = response.Write([]byte(formatCompletion(endorsement, "stop", tokenCount)))
	}))
	t.Cleanup(api.Close)
	return require.Value(newModelJudge(api.URL, "m", "", require.Value(parseRequestSettings(defaultParameters, configuredTokens))))
}

func TestNoPromptExceedsTheContext(t *testing.T) {
	require.SkipIfShort(t)
	for _, contextTokens := range []int{16_384, 128_000} {
		agent := newLimitedJudge(t, contextTokens, contextTokens-4096, func(tokenCount int) int {
			t.Errorf("a prompt of %d tokens leaves no room for the answer in a context of %d", tokenCount, contextTokens)
			return contextTokens
		})
		verdicts := map[pb.Verdict]bool{}
		for evidenceBytes := contextTokens - 16_000; evidenceBytes < contextTokens; evidenceBytes += 500 {
			verdicts[require.Value(agent.Judge(t.Context(), buildCase(t, strings.Repeat("1", evidenceBytes)))).Vote.GetVerdict()] = true
		}
		if !verdicts[pb.Verdict_VERDICT_ENDORSE] || !verdicts[pb.Verdict_VERDICT_ABSTAIN] {
			t.Errorf("verdicts are %v, expected endorsements of the smaller cases and abstentions on the larger", verdicts)
		}
	}
}

func TestContextCheckDetectsAShorterContext(t *testing.T) {
	const limit = 32_768
	for _, truncate := range []func(int) int{
		func(int) int { return limit }, func(int) int { return limit / 2 }, func(tokenCount int) int { return limit/2 + tokenCount%(limit/2) },
	} {
		require.NoError(t, newLimitedJudge(t, limit, limit, truncate).checkContext(t.Context()))
		require.ErrorIs(t, newLimitedJudge(t, 40_000, limit, truncate).checkContext(t.Context()), errTruncated)
	}
}

func TestParametersAreSentAndNameTheVersion(t *testing.T) {
	var actual map[string]any
	api := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		require.NoError(t, json.NewDecoder(request.Body).Decode(&actual))
		_, _ = response.Write([]byte(formatCompletion(endorsement, "stop", 100_000)))
	}))
	defer api.Close()
	settings := require.Value(parseRequestSettings(`{"temperature": 1, "max_completion_tokens": 9}`, 128_000))
	judgment := require.Value(require.Value(newModelJudge(api.URL, "m", "", settings)).Judge(t.Context(), buildCase(t, "note")))
	if len(actual) != 4 || actual["temperature"] != 1.0 || actual["max_completion_tokens"] != 9.0 {
		t.Errorf("request is %.20v, expected the model, the messages and the two parameters", actual)
	}
	reordered := require.Value(parseRequestSettings(`{"max_completion_tokens":9,"temperature":1.0}`, 64_000))
	if judgment.Version != reordered.formatVersion("m") || judgment.Version == formatVersion("m") {
		t.Errorf("version is %q, expected one that depends only on the values of the parameters", judgment.Version)
	}
	for parameters, expected := range map[string]string{
		`{"max_tokens": 9}`: "needs temperature", `{"temperature": 0}`: "max_tokens", `null`: "needs temperature", `[]`: "not a JSON object",
		`{"model": "x"}`: `must not set "model"`, defaultParameters: "-context-tokens is 0",
	} {
		_, err := parseRequestSettings(parameters, 0)
		require.ErrorContains(t, err, expected)
	}
}
