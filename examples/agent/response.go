package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const maxCompletionBytes = 1 << 20

var errTruncated = errors.New("the server truncated the prompt")

type chatResponse struct {
	Model   string `json:"model"`
	Choices []struct {
		Message struct {
			// Content is a string, a list of parts or null.
			Content jsontext.Value `json:"content"`
			Refusal string         `json:"refusal"`
		} `json:"message"`
		FinishReason string `json:"finish_reason"`
	} `json:"choices"`
	Usage struct {
		// PromptTokens is 0 if the server does not count tokens.
		PromptTokens     int `json:"prompt_tokens"`
		CompletionTokens int `json:"completion_tokens"`
	} `json:"usage"`
}

// decodeCompletion returns a response with at least one choice.
func decodeCompletion(body []byte) (*chatResponse, error) {
	if len(body) > maxCompletionBytes {
		return nil, fmt.Errorf("the API's response exceeds the limit of %d bytes", maxCompletionBytes)
	}
	var completion chatResponse
	if err := json.Unmarshal(body, &completion, jsontext.AllowInvalidUTF8(true)); err != nil {
		return nil, &judge.TransientError{Cause: fmt.Errorf("decode the API's response: %w", err)}
	}
	if len(completion.Choices) == 0 { // Gateways report a provider's failure in this way.
		return nil, newProviderError("the API's response has no choices", body)
	}
	if choice := gjson.GetBytes(body, "choices.0"); choice.Get("error").Str != "" || choice.Get("error.message").Str != "" {
		return nil, newProviderError("the API's choice has an error", []byte(choice.Raw))
	}
	if reason := completion.getFinishReason(); failedFinishReasons[reason] {
		return nil, newProviderError("finish_reason is "+reason, body)
	}
	return &completion, nil
}

// newProviderError describes a failure that the JSON object in body reports with status 200.
func newProviderError(description string, body []byte) error {
	return &judge.TransientError{
		IsRateLimit: isLoadError(int(gjson.GetBytes(body, "error.code").Int()), body),
		Cause:       fmt.Errorf("%s: %s", description, extractErrorMessage(body)),
	}
}

func (r *chatResponse) getFinishReason() string { return strings.ToLower(r.Choices[0].FinishReason) }

// errNoAnswer may be due to the case or to an outage. It must not become an abstention, which a calibration would record as a vote.
var errNoAnswer = errors.New("the model gave no answer")

// parseVote returns an error unless the model read all of prompt, and gave a rejection or one complete, unambiguous answer.
func (r *chatResponse) parseVote(prompt string) (vote *pb.Vote, rationale string, err error) {
	if actual, minimum := r.Usage.PromptTokens, estimateMinTokens(prompt); actual > 0 && actual < minimum {
		return nil, "", fmt.Errorf("%w: usage.prompt_tokens is %d, expected at least %d for %d bytes; raise its context length",
			errTruncated, actual, minimum, len(prompt))
	}
	choice, hasRefusal := r.Choices[0], false
	var text strings.Builder
	for _, part := range gjson.ParseBytes(choice.Message.Content).Array() {
		switch kind := part.Get("type").Str; {
		case part.Type == gjson.String:
			text.WriteString(part.Str)
		case kind == "text" || kind == "output_text":
			text.WriteString(part.Get("text").Str)
		case kind == "refusal":
			hasRefusal = true
		}
	}
	if vote, rationale, err = parseAnswer(text.String()); vote.GetVerdict() == pb.Verdict_VERDICT_REJECT {
		return vote, rationale, nil
	}
	switch reason := r.getFinishReason(); {
	case choice.Message.Refusal != "":
		return nil, "", fmt.Errorf("the model refused to answer: %.500q", choice.Message.Refusal)
	case incompleteFinishReasons[reason]:
		return nil, "", fmt.Errorf("the model's answer is incomplete: finish_reason is %q", reason)
	case !completeFinishReasons[reason]:
		return nil, "", fmt.Errorf("%w: finish_reason %.100q is unknown", errNoAnswer, reason)
	case hasRefusal:
		return nil, "", errors.New("the model refused to answer")
	}
	if strings.TrimSpace(text.String()) == "" {
		return nil, "", fmt.Errorf("%w: message.content is empty", errNoAnswer)
	}
	if err != nil && r.getFinishReason() == "" {
		return nil, "", fmt.Errorf("%w: finish_reason is missing, so the generation may have been interrupted: %w", errNoAnswer, err)
	}
	if r.Usage.PromptTokens <= 0 {
		return nil, "", errors.New("the response has no usage.prompt_tokens, so the server may have truncated the prompt; make it report usage")
	}
	return vote, rationale, err
}

// completeFinishReasons holds the values with which servers report that the model ended its answer itself.
var completeFinishReasons = map[string]bool{"": true, "stop": true, "eos": true, "eos_token": true, "end_turn": true, "stop_sequence": true}

// incompleteFinishReasons holds the values for an answer that ended early because of its case.
var incompleteFinishReasons = map[string]bool{
	"length": true, "max_tokens": true, "model_length": true, "model_context_window_exceeded": true, "tool_calls": true, "function_call": true,
	"content_filter": true, "refusal": true, "safety": true, "recitation": true,
}

// failedFinishReasons holds the values for a failure of the provider.
var failedFinishReasons = map[string]bool{"error": true, "abort": true, "aborted": true, "network_error": true, "insufficient_system_resource": true}

// estimateMinTokens returns a lower bound for common tokenizers, which do not merge words, and split a long one such as a digest
// or a sentence in Japanese. Punctuation and repeated characters can have long tokens, so the number of bytes alone gives no bound.
func estimateMinTokens(text string) int {
	const maxWordBytesPerToken = 8
	var tokenCount int
	// A combining mark, such as a vowel sign of an Indic script, does not end a word.
	withoutMarks := string(slices.DeleteFunc([]rune(text), unicode.IsMark))
	for word := range strings.FieldsFuncSeq(withoutMarks, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsNumber(character) }) {
		tokenCount += max(len(string(slices.Compact([]rune(word))))/maxWordBytesPerToken, 1)
	}
	return min(tokenCount, len(text)/5)
}

// newStatusError describes a response whose status is not 200.
func newStatusError(response *http.Response, body []byte, now time.Time) error {
	err := fmt.Errorf("the API returned status %s: %s", response.Status, extractErrorMessage(body))
	switch response.StatusCode {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return err
	}
	return &judge.TransientError{IsRateLimit: isLoadError(response.StatusCode, body), RetryAfter: parseRetryAfter(response.Header, now), Cause: err}
}

// isLoadError reports a rate limit, an overload or a timeout, none of which is an outage of the lineage.
func isLoadError(status int, body []byte) bool {
	const statusOverloaded = 529 // Anthropic's API uses it.
	code := gjson.GetBytes(body, "error.code").Str
	// An account without credit also gets status 429, and no delay ends that.
	return status == http.StatusTooManyRequests && code != "insufficient_quota" || status == http.StatusRequestTimeout || status == http.StatusGatewayTimeout ||
		status == http.StatusServiceUnavailable || status == statusOverloaded ||
		strings.HasPrefix(code, "rate_limit") || strings.HasPrefix(gjson.GetBytes(body, "error.type").Str, "rate_limit")
}

// extractErrorMessage returns the quoted start of the message in body, or of body itself.
func extractErrorMessage(body []byte) string {
	fields := gjson.GetManyBytes(body, "error.message", "error", "message")
	return fmt.Sprintf("%.500q", cmp.Or(fields[0].Str, fields[1].Str, fields[2].Str, string(body)))
}

// parseRetryAfter returns 0 if header names no delay.
func parseRetryAfter(header http.Header, now time.Time) time.Duration {
	if date, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		if serverTime, err := http.ParseTime(header.Get("Date")); err == nil {
			now = serverTime
		}
		return max(date.Sub(now), 0)
	}
	return cmp.Or(parseDelay(header.Get("Retry-After-Ms"), time.Millisecond), parseDelay(header.Get("Retry-After"), time.Second))
}

func parseDelay(text string, unit time.Duration) time.Duration {
	if count, err := strconv.ParseFloat(text, 64); err == nil && count > 0 {
		return time.Duration(min(count*float64(unit), float64(24*time.Hour)))
	}
	return 0
}
