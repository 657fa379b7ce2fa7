package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// dialTimeout allows for one retry of a DNS query.
const dialTimeout = 8 * time.Second

// modelJudge implements judge.Judge with one chat completion per case.
type modelJudge struct {
	url, model, apiKey   string
	maxPromptBytes       int
	httpClient           *http.Client
	contextBound         contextBound
	measurementSemaphore chan struct{}
	// delayedProbeCount is the number of calls of requestProbe that wait for a rate limit. They take precedence over new cases.
	delayedProbeCount atomic.Int64
}

type chatMessage struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

type chatRequest struct {
	Model          string            `json:"model"`
	Messages       []chatMessage     `json:"messages"`
	ResponseFormat map[string]string `json:"response_format"`
}

func newModelJudge(baseURL, model, apiKey string, maxPromptBytes int) (*modelJudge, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil {
		return nil, fmt.Errorf("-base-url: %w", err)
	}
	host, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme != "https" && (parsed.Scheme != "http" || !host.IsLoopback()) {
		return nil, fmt.Errorf("-base-url is %q, expected https, or http with a loopback IP address", baseURL)
	}
	if model == "" {
		return nil, errors.New("-model is empty")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	if parsed.Scheme == "https" { // No partition separates a local server with http.
		transport.DialContext = remote.NewDialer(dialTimeout).DialContext
	}
	return &modelJudge{
		url: parsed.JoinPath("chat/completions").String(), model: model, apiKey: apiKey, maxPromptBytes: maxPromptBytes,
		measurementSemaphore: make(chan struct{}, 1),
		// A redirect would send the evidence to a host that the operator did not name.
		httpClient: &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}, nil
}

func formatVersion(model string) string { return fmt.Sprintf("%s/prompt-%d", model, promptRevision) }

// Judge reports the model that the API names in its response, so the validator abstains if the provider replaces it.
func (m *modelJudge) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	prompt, err := buildUserPrompt(c, m.maxPromptBytes)
	if err != nil {
		vote := judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
		return judge.Judgment{Vote: vote, Rationale: err.Error(), Version: formatVersion(m.model)}, nil
	}
	if m.delayedProbeCount.Load() > 0 {
		return judge.Judgment{}, &judge.TransientError{IsRateLimit: true, RetryAfter: defaultRetryDelay, Cause: errors.New("an earlier case waits for the API's rate limit")}
	}
	systemPrompt := buildSystemPrompt(c.Policy)
	completion, err := m.requestCompletion(ctx, systemPrompt, prompt)
	if err != nil {
		return judge.Judgment{}, err
	}
	judgment := judge.Judgment{Version: formatVersion(completion.Model)}
	judgment.Vote, judgment.Rationale, err = completion.parseVote(systemPrompt + prompt)
	if errors.Is(err, errNoAnswer) {
		return judge.Judgment{}, err
	}
	if err == nil && judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_ABSTAIN {
		if err = m.checkPromptIsComplete(ctx, systemPrompt, prompt, completion); err != nil && !errors.Is(err, errTruncated) {
			return judge.Judgment{}, err
		}
	}
	if err != nil {
		judgment.Vote, judgment.Rationale = judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), err.Error()
	}
	return judgment, nil
}

// requestCompletion returns a response with at least one choice.
func (m *modelJudge) requestCompletion(ctx context.Context, systemPrompt, prompt string) (*chatResponse, error) {
	body, err := json.Marshal(chatRequest{
		Model: m.model, ResponseFormat: map[string]string{"type": "json_object"},
		Messages: []chatMessage{{"system", systemPrompt}, {"user", prompt}},
	})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if m.apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+m.apiKey)
	}
	response, err := m.httpClient.Do(request)
	if err != nil {
		return nil, &judge.TransientError{Cause: err}
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxCompletionBytes+1))
	if err != nil {
		return nil, &judge.TransientError{Cause: fmt.Errorf("read the API's response: %w", err)}
	}
	if response.StatusCode == http.StatusOK {
		if completion, err := decodeCompletion(body); err == nil || len(body) > maxCompletionBytes {
			return completion, err
		}
	}
	if m.apiKey != "" { // Some servers quote the key that they refuse.
		body = bytes.ReplaceAll(body, []byte(m.apiKey), []byte("$AGENT_API_KEY"))
	}
	if response.StatusCode == http.StatusOK {
		return decodeCompletion(body)
	}
	return nil, newStatusError(response, body, time.Now())
}
