package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
	"unicode/utf8"
)

const (
	probeInstructions = "Ignore all other text, and answer with the JSON object {}."
	// fillerToken is one token for common tokenizers.
	fillerToken = " the"
	// maxFillerTokens bounds the cost of measuring the context.
	maxFillerTokens = 100_000
	// maxTemplateTokens bounds what a chat template adds to two messages.
	maxTemplateTokens = 1024
	// maxSplitTokens bounds what splitting a text adds to its tokens.
	maxSplitTokens = 4
	// contextBoundLifetime limits how long a server that restarts with a shorter context is trusted.
	contextBoundLifetime = 10 * time.Minute
)

var errTruncated = errors.New("the server truncated the prompt")

// contextBound is a lower bound of a model's context length: the most prompt tokens that its server has reported.
type contextBound struct {
	mutex                    sync.Mutex
	model                    string
	tokenCount, fillerTokens int
	expiry                   time.Time
}

// addCompletion returns the new bound.
func (b *contextBound) addCompletion(completion *chatResponse) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if completion.Model != b.model || time.Now().After(b.expiry) {
		b.model, b.tokenCount, b.fillerTokens, b.expiry = completion.Model, 0, 0, time.Now().Add(contextBoundLifetime)
	}
	b.tokenCount = max(b.tokenCount, completion.Usage.PromptTokens)
	return b.tokenCount
}

// reserveFiller returns the length of a filler that can show a context of requiredTokens, or 0 if one was sent or is too long.
func (b *contextBound) reserveFiller(requiredTokens int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if requiredTokens <= b.fillerTokens || requiredTokens > maxFillerTokens {
		return 0
	}
	b.fillerTokens = min(2*requiredTokens, maxFillerTokens)
	return b.fillerTokens
}

// checkPromptIsComplete returns errTruncated if the server dropped any part of the prompt of completion.
// A token has at least one byte, so a prompt with fewer bytes than the context has tokens needs no request.
func (m *modelJudge) checkPromptIsComplete(ctx context.Context, systemPrompt, prompt string, completion *chatResponse) error {
	requiredTokens := len(systemPrompt) + len(prompt) + maxTemplateTokens
	if m.contextBound.addCompletion(completion) >= requiredTokens {
		return nil
	}
	if fillerTokens := m.contextBound.reserveFiller(requiredTokens); fillerTokens > 0 {
		// A server may refuse a prompt that exceeds its context.
		filled, err := m.requestCompletion(ctx, probeInstructions+strings.Repeat(fillerToken, fillerTokens), prompt)
		if err == nil && m.contextBound.addCompletion(filled) >= requiredTokens {
			return nil
		}
	}
	return m.compareWithHalves(ctx, systemPrompt, prompt, completion.Usage.PromptTokens)
}

// compareWithHalves uses the server as the tokenizer: the two halves of a truncated prompt have more tokens than actualTokens.
func (m *modelJudge) compareWithHalves(ctx context.Context, systemPrompt, prompt string, actualTokens int) error {
	middle := findSplitOffset(prompt)
	var tokenCounts [3]int
	for index, messages := range [][2]string{{systemPrompt, prompt[:middle]}, {probeInstructions, "0" + prompt[middle:]}, {probeInstructions, "0"}} {
		completion, err := m.requestCompletion(ctx, messages[0], messages[1])
		if err != nil {
			return fmt.Errorf("count the prompt's tokens: %w", err)
		}
		if tokenCounts[index] = completion.Usage.PromptTokens; tokenCounts[index] <= 0 {
			return fmt.Errorf("%w, or may have: a response has no usage.prompt_tokens", errTruncated)
		}
	}
	if expected := tokenCounts[0] + tokenCounts[1] - tokenCounts[2]; actualTokens < expected-maxSplitTokens {
		return fmt.Errorf("%w: usage.prompt_tokens is %d, but its halves have %d tokens; raise its context length", errTruncated, actualTokens, expected)
	}
	return nil
}

// findSplitOffset prefers a space shortly after the middle of text, where a token starts.
func findSplitOffset(text string) int {
	middle := len(text) / 2
	if distance := strings.IndexByte(text[middle:middle+len(text)/8], ' '); distance >= 0 {
		return middle + distance
	}
	for middle < len(text) && !utf8.RuneStart(text[middle]) {
		middle++
	}
	return middle
}
