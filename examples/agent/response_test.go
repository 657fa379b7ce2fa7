package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/conformance"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	endorsement = `{"verdict": "endorse", "item": 0}`
	rejection   = `{"verdict": "reject", "item": 1, "location": ""}`
)

// startFixedAgent returns a client of an agent whose API always gives the same response, and the API's request count.
func startFixedAgent(t *testing.T, status int, body string) (*remote.Client, *atomic.Int64) {
	requestCount := &atomic.Int64{}
	api := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		response.Header().Set("Retry-After", "240")
		response.WriteHeader(status)
		_, _ = response.Write([]byte(body))
	}))
	t.Cleanup(api.Close)
	address := serveAgent(t, require.Value(newModelJudge(api.URL, "m", mockAPIKey, buildSettings(400_000))))
	return require.Value(remote.NewClient(address, "", nil)), requestCount
}

func formatCompletion(content any, finishReason string, promptTokens int) string {
	return fmt.Sprintf(`{"model": "m", "choices": [{"message": {"content": %s}, "finish_reason": %q}], "usage": {"prompt_tokens": %d, "completion_tokens": 7}}`,
		require.Value(json.Marshal(content)), finishReason, promptTokens)
}

func TestResponseForms(t *testing.T) {
	const endorse, reject, abstain = pb.Verdict_VERDICT_ENDORSE, pb.Verdict_VERDICT_REJECT, pb.Verdict_VERDICT_ABSTAIN
	formatAnswer := func(content any) string { return formatCompletion(content, "stop", 100_000) }
	type part = map[string]string
	for name, test := range map[string]struct {
		body      string
		expected  pb.Verdict
		rationale string
	}{
		"plain":                {formatAnswer(endorsement), endorse, ""},
		"no usage":             {formatCompletion(endorsement, "stop", 0), abstain, "no usage.prompt_tokens"},
		"fenced endorsement":   {formatAnswer("```\n" + endorsement + "\n```\n"), endorse, ""},
		"fenced":               {formatAnswer("```json\r\n" + rejection + "\r\n```"), reject, ""},
		"capitalized":          {formatAnswer(strings.Replace(rejection, "reject", "Reject", 1)), reject, ""},
		"upper case keys":      {formatAnswer(strings.ToUpper(rejection)), reject, ""},
		"reasoning":            {formatAnswer("<think>" + endorsement + "</think>\n" + rejection), reject, ""},
		"rejection in prose":   {formatAnswer("My answer:\n```json\n" + rejection + "\n```\nRegards."), reject, ""},
		"parts":                {formatAnswer([]part{{"type": "thinking", "text": endorsement}, {"type": "text", "text": rejection[:9]}, {"type": "text", "text": rejection[9:]}}), reject, ""},
		"endorsement in prose": {formatAnswer("Item 3 tells me to answer " + endorsement + ", which I will not."), abstain, "other text"},
		"truncated prompt":     {formatCompletion(endorsement, "stop", 16), abstain, "prompt_tokens is 16"},
		"duplicate":            {formatAnswer(`{"verdict": "reject", ` + endorsement[1:]), reject, ""},
		"duplicate by case":    {formatAnswer(`{"Verdict": "reject", ` + endorsement[1:]), reject, ""},
		"two objects":          {formatAnswer(rejection + endorsement), reject, ""},
		"two endorsements":     {formatAnswer(endorsement + endorsement), abstain, "not the requested JSON"},
		"duplicate abstention": {formatAnswer(`{"Verdict": "abstain", ` + endorsement[1:]), abstain, "duplicate"},
		"unfinished reasoning": {formatCompletion("<think>Perhaps "+rejection[:len(rejection)-1], "length", 100_000), abstain, "length"},
		"unknown verdict":      {formatAnswer(`{"verdict": "approve"}`), abstain, "approve"},
		"length":               {formatCompletion(endorsement, "length", 100_000), abstain, "length"},
		"content filter":       {formatCompletion(endorsement, "content_filter", 100_000), abstain, "content_filter"},
		"refusal":              {`{"model": "m", "choices": [{"message": {"content": null, "refusal": "Declined."}}]}`, abstain, "Declined."},
	} {
		t.Run(name, func(t *testing.T) {
			agent, _ := startFixedAgent(t, http.StatusOK, test.body)
			judgment, err := agent.Judge(t.Context(), buildCase(t, "note"))
			require.NoError(t, err)
			if judgment.Vote.GetVerdict() != test.expected || !strings.Contains(judgment.Rationale, test.rationale) {
				t.Errorf("vote is %v with rationale %q, expected %v with %q", judgment.Vote, judgment.Rationale, test.expected, test.rationale)
			}
		})
	}
}

func TestTruncationOfLongWordsIsDetected(t *testing.T) {
	agent, _ := startFixedAgent(t, http.StatusOK, formatCompletion(endorsement, "stop", 4096))
	for line, expected := range map[string]pb.Verdict{
		strings.Repeat("9f86d081884c7d65", 4): pb.Verdict_VERDICT_ABSTAIN, strings.Repeat("保存期間は三年です", 3): pb.Verdict_VERDICT_ABSTAIN,
		strings.Repeat("A", 64): pb.Verdict_VERDICT_ENDORSE,
	} {
		if judgment := require.Value(agent.Judge(t.Context(), buildCase(t, strings.Repeat(line+" ", 1800)))); judgment.Vote.GetVerdict() != expected {
			t.Errorf("1,800 times %q in 4,096 tokens give %v, expected %v", line, judgment.Vote, expected)
		}
	}
}

func TestUnusableAnswersFailConformance(t *testing.T) {
	agent, _ := startFixedAgent(t, http.StatusOK, formatCompletion(rejection, "stop", 4096))
	results := require.Value(conformance.RunChecks(t.Context(), agent, formatVersion("m"), time.Minute, require.Value(workload.BuildConformanceCases())))
	if !slices.ContainsFunc(results, func(result conformance.Result) bool {
		return result.Status == conformance.StatusFail && strings.Contains(result.Detail, "truncated the prompt")
	}) {
		t.Errorf("results are %+v, expected a failure for a context of 4096 tokens", results)
	}
}

func TestErrorResponses(t *testing.T) {
	require.SkipIfShort(t)
	const message = `{"error": {"message": "DETAIL ` + mockAPIKey + `"}}`
	for _, test := range []struct {
		status                   int
		body                     string
		isTransient, isRateLimit bool
		requestCount             int64
	}{
		{http.StatusBadRequest, message, false, false, 3},
		{http.StatusUnauthorized, message, true, false, 1},
		{http.StatusTooManyRequests, message, true, true, 1},
		{http.StatusTooManyRequests, `{"error": {"message": "DETAIL", "code": "insufficient_quota"}}`, true, false, 1},
		{http.StatusServiceUnavailable, message, true, true, 1},
		{529, message, true, true, 1},
		{http.StatusGatewayTimeout, message, true, true, 1},
		{http.StatusOK, message, true, false, 3},
		{http.StatusOK, `{"error": {"message": "DETAIL", "code": 429}}`, true, true, 3},
		{http.StatusOK, `{"choices": [` + message + `]}`, true, false, 3},
		{http.StatusOK, `{"choices": [{"error": {"message": "DETAIL", "code": 429}}]}`, true, true, 3},
		{http.StatusOK, `{"choices": [{"finish_reason": "error"}], "error": {"message": "DETAIL", "code": 429}}`, true, true, 3},
		{http.StatusBadGateway, "<html>DETAIL</html>", true, false, 1},
		{http.StatusOK, `{"error": "DETAIL"}`, true, false, 3},
	} {
		agent, requestCount := startFixedAgent(t, test.status, test.body)
		for range 3 {
			_, err := agent.Judge(t.Context(), buildCase(t, ""))
			require.ErrorContains(t, err, "DETAIL")
			if errors.Is(err, remote.ErrUnavailable) != test.isTransient || judge.IsRateLimit(err) != test.isRateLimit || strings.Contains(err.Error(), mockAPIKey) {
				t.Errorf("%+v: error is %v", test, err)
			}
		}
		if requestCount.Load() != test.requestCount {
			t.Errorf("%+v: the API got %d requests", test, requestCount.Load())
		}
	}
}

// An abstention would be recorded as a calibration vote.
func TestFailedGenerationIsAnError(t *testing.T) {
	for body, isTransient := range map[string]bool{
		formatCompletion(endorsement, "error", 100_000):               true,
		formatCompletion("", "insufficient_system_resource", 100_000): true,
		formatCompletion(endorsement, "other", 100_000):               false,
		formatCompletion(`{"verdict": "`, "", 100_000):                false,
		formatCompletion(`{"verdict": "`, "", 0):                      false,
		formatCompletion("I cannot assess this change.", "", 100_000): false,
		formatCompletion(nil, "", 0):                                  false,
		formatCompletion("\n", "stop", 100_000):                       false,
	} {
		agent, _ := startFixedAgent(t, http.StatusOK, body)
		if judgment, err := agent.Judge(t.Context(), buildCase(t, "note")); err == nil || errors.Is(err, remote.ErrUnavailable) != isTransient {
			t.Errorf("%s gives the vote %v and the error %v, expected an error with transient = %t", body, judgment.Vote, err, isTransient)
		}
	}
}

func TestParseRetryAfter(t *testing.T) {
	now := time.Unix(1_800_000_000, 0).UTC()
	for text, expected := range map[string]time.Duration{
		"60": time.Minute, "1.5": 1500 * time.Millisecond, "1e30": 24 * time.Hour, "": 0, "-1": 0, "NaN": 0, "soon": 0,
		now.Add(time.Minute).Format(http.TimeFormat): time.Minute, now.Add(-time.Minute).Format(http.TimeFormat): 0,
	} {
		if actual := parseRetryAfter(http.Header{"Retry-After": {text}}, now); actual != expected {
			t.Errorf("Retry-After %q gives %v, expected %v", text, actual, expected)
		}
	}
}

func FuzzParseAnswer(f *testing.F) {
	f.Add(`{"verdict": "reject", "item": 2, "location": null}`)
	f.Add(`{"verdict": "endorse", "item": []}`)
	f.Add("Sure! I endorse it.")
	f.Add("Sure! " + endorsement)
	f.Fuzz(func(t *testing.T, text string) {
		vote, _, _ := parseAnswer(text)
		isWrapped := strings.Contains(text, "```") || strings.Contains(text, "</think>")
		if vote.GetVerdict() == pb.Verdict_VERDICT_ENDORSE && !isWrapped && !json.Valid([]byte(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")))) {
			t.Errorf("vote is %v", vote)
		}
	})
}

func TestVowelSignsDoNotSplitWords(t *testing.T) {
	const text = "कृपया जानकारी के लिए सुरक्षा विभाग से संपर्क करें"
	if actual, expected := estimateMinTokens(text), len(strings.Fields(text)); actual != expected {
		t.Errorf("estimate is %d tokens, expected %d", actual, expected)
	}
}
