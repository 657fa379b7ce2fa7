package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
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
	url, model, apiKey string
	requestSettings
	httpClient *http.Client
}

type chatMessage struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

func newModelJudge(baseURL, model, apiKey string, settings requestSettings) (*modelJudge, error) {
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
	// With HTTP/2, all requests would wait for the retransmissions of one connection after a partition.
	transport.Protocols, transport.TLSClientConfig = &http.Protocols{}, nil
	transport.Protocols.SetHTTP1(true)
	if parsed.Scheme == "https" { // No partition separates a local server with http.
		transport.DialContext = remote.NewDialer(dialTimeout).DialContext
	}
	return &modelJudge{
		url: parsed.JoinPath("chat/completions").String(), model: model, apiKey: apiKey, requestSettings: settings,
		// A redirect would send the evidence to a host that the operator did not name.
		httpClient: &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}, nil
}

// Judge reports the model that the API names in its response, so the validator abstains if the provider replaces it.
func (m *modelJudge) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	systemPrompt := buildSystemPrompt(c.Policy)
	prompt, err := buildUserPrompt(c, m.maxPromptBytes-len(systemPrompt))
	if err != nil {
		vote := judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
		return judge.Judgment{Vote: vote, Rationale: err.Error(), Version: m.formatVersion(m.model)}, nil
	}
	completion, err := m.requestCompletion(ctx, systemPrompt, prompt)
	if err != nil {
		return judge.Judgment{}, err
	}
	judgment := judge.Judgment{
		Version: m.formatVersion(completion.Model), DelegatesCitations: true,
		Usage: judge.Usage{InputTokens: uint64(max(completion.Usage.PromptTokens, 0)), OutputTokens: uint64(max(completion.Usage.CompletionTokens, 0))},
	}
	judgment.Vote, judgment.Rationale, err = completion.parseVote(systemPrompt + prompt)
	if errors.Is(err, errNoAnswer) {
		return judge.Judgment{}, err
	}
	if err != nil {
		judgment.Vote, judgment.Rationale = judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUSTIFICATION_FAILED), err.Error()
	}
	return judgment, nil
}

// fillerToken is at least one token for common tokenizers.
const fillerToken = " the"

// checkContext returns an error unless the server reads a prompt with as many tokens as the largest case can have.
func (m *modelJudge) checkContext(ctx context.Context) error {
	completion, err := m.requestCompletion(ctx, "Ignore all other text, and answer with the JSON object {}.", strings.Repeat(fillerToken, m.maxPromptBytes))
	if err == nil && completion.Usage.PromptTokens < m.maxPromptBytes {
		err = fmt.Errorf("%w: usage.prompt_tokens is %d, expected at least %d; raise its context length or lower -context-tokens",
			errTruncated, completion.Usage.PromptTokens, m.maxPromptBytes)
	}
	return err
}

// requestCompletion returns a response with at least one choice.
func (m *modelJudge) requestCompletion(ctx context.Context, systemPrompt, prompt string) (*chatResponse, error) {
	members := maps.Clone(m.parameters)
	members["model"], members["messages"] = m.model, []chatMessage{{"system", systemPrompt}, {"user", prompt}}
	body, err := json.Marshal(members)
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
