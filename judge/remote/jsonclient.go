package remote

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/internal/net/retryafter"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// jsonRequest separates what the operators wrote from what a client controls, so that an agent can put them into different messages.
type jsonRequest struct {
	Policy jsonPolicy `json:"policy"`
	Case   jsonCase   `json:"case"`
}

type jsonPolicy struct {
	Domain      string `json:"domain"`
	Description string `json:"description"`
	// MetObligations holds the descriptions of the obligations that apply to the change.
	MetObligations []string `json:"met_obligations"`
}

type jsonCase struct {
	Action   string         `json:"action"`
	Resource string         `json:"resource"`
	Content  jsontext.Value `json:"content"`
	Time     string         `json:"time"`
	Items    []jsonItem     `json:"items"`
}

// jsonItem has Text if its content is UTF-8, and otherwise Base64.
type jsonItem struct {
	Number     int     `json:"item"`
	Name       string  `json:"name"`
	Kind       string  `json:"kind"`
	Attestor   string  `json:"attestor,omitzero"`
	AttestedAt string  `json:"attested_at,omitzero"`
	Text       *string `json:"text,omitzero"`
	Base64     []byte  `json:"base64,omitzero"`
}

type jsonResponse struct {
	JudgeVersion string `json:"judge_version"`
	Verdict      string `json:"verdict"`
	Item         uint32 `json:"item"`
	Location     string `json:"location"`
	Rationale    string `json:"rationale"`
	InputTokens  uint64 `json:"input_tokens"`
	OutputTokens uint64 `json:"output_tokens"`
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

func buildJSONRequest(c *justification.Case) jsonRequest {
	request := jsonRequest{
		Policy: jsonPolicy{Domain: c.Policy.Source.GetDomain(), Description: c.Policy.Source.GetDescription()},
		Case:   jsonCase{Action: c.Change.GetAction(), Resource: c.Change.GetResource(), Content: jsontext.Value(c.Change.GetContent()), Time: formatTime(c.ExpiresAtMs)},
	}
	for _, obligation := range c.Policy.Source.GetObligations() {
		if c.IsApplicable(obligation) {
			request.Policy.MetObligations = append(request.Policy.MetObligations, obligation.GetDescription())
		}
	}
	for index, item := range c.Bundle.Manifest.GetItems() {
		described := jsonItem{Number: index + 1, Name: item.GetName(), Kind: item.GetKind()}
		if attestation := item.GetAttestation(); attestation != nil {
			described.Attestor, described.AttestedAt = attestation.GetAttestor(), formatTime(attestation.GetIssuedAtMs())
		}
		if content := c.Bundle.Contents[index]; utf8.Valid(content) {
			described.Text = new(string(justification.TrimByteOrderMark(content)))
		} else {
			described.Base64 = content
		}
		request.Case.Items = append(request.Case.Items, described)
	}
	return request
}

// requestJSONJudgment is requestJudgment for an agent that serves JSON over HTTP/1.1.
func (c *Client) requestJSONJudgment(ctx context.Context, judged *justification.Case) (*pb.JudgeResponse, error) {
	body, err := json.Marshal(buildJSONRequest(judged))
	if judged.FinishReading(); err != nil {
		return nil, fmt.Errorf("encode the case: %w", err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/judge", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, decodeError(ctx, err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1)); err != nil {
		return nil, decodeError(ctx, err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, decodeStatus(response, body)
	}
	return decodeJSONResponse(body)
}

// decodeStatus is decodeError for an HTTP status other than 200.
func decodeStatus(response *http.Response, body []byte) error {
	err := fmt.Errorf("the agent returned status %d: %.500q", response.StatusCode, body)
	isRateLimit := response.StatusCode == http.StatusTooManyRequests
	if !isRateLimit && response.StatusCode != http.StatusServiceUnavailable {
		return err
	}
	delay := retryafter.ParseDelay(response.Header, time.Now(), maxRetryDelay)
	if isRateLimit {
		delay = max(delay, defaultRateLimitDelay)
	}
	return &judge.TransientError{IsRateLimit: isRateLimit, RetryAfter: delay, Cause: fmt.Errorf("%w: %w", ErrUnavailable, err)}
}

func decodeJSONResponse(body []byte) (*pb.JudgeResponse, error) {
	if len(body) > maxResponseBytes {
		return nil, fmt.Errorf("the agent's response exceeds the limit of %d bytes", maxResponseBytes)
	}
	var response jsonResponse
	if err := json.Unmarshal(justification.TrimByteOrderMark(body), &response, jsontext.AllowInvalidUTF8(true)); err != nil {
		return nil, fmt.Errorf("decode the agent's response: %w", err)
	}
	var vote *pb.Vote
	switch response.Verdict {
	case "endorse":
		vote = &pb.Vote{Verdict: pb.Verdict_VERDICT_ENDORSE}
	case "reject":
		vote = &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Item: response.Item, Location: response.Location}}}
	case "abstain":
		vote = judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
	default:
		return nil, fmt.Errorf("the agent's verdict is %.100q, expected endorse, reject or abstain", response.Verdict)
	}
	return &pb.JudgeResponse{
		JudgeVersion: response.JudgeVersion, Vote: vote, Rationale: sanitizeRationale(response.Rationale), DelegatesCitations: true,
		Usage: &pb.TokenUsage{InputTokens: response.InputTokens, OutputTokens: response.OutputTokens},
	}, nil
}
