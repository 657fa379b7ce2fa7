package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/pilgrim-cloud/declog/judge"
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
	// measurementTimeout bounds a padded request with its retries, and the delay until the next one after a transient error.
	measurementTimeout = time.Minute
	// maxMeasurementDelay bounds how long cases wait for the retries of a padded request, which an API never admits if it exceeds the tokens per minute.
	maxMeasurementDelay = 2 * time.Second
	// maxProbeAttempts bounds how often a padded or counting request is sent under a rate limit.
	maxProbeAttempts  = 8
	defaultRetryDelay = time.Second
)

var errTruncated = errors.New("the server truncated the prompt")

// contextBound is a lower bound of a model's context length: the most prompt tokens that its server has reported.
type contextBound struct {
	mutex      sync.Mutex
	model      string
	tokenCount int
	// failedFillerTokens is 0, or the length of the shortest filler that did not show the required context.
	failedFillerTokens    int
	expiry, failureExpiry time.Time
}

// addCompletion returns the new bound.
func (b *contextBound) addCompletion(completion *chatResponse) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if completion.Model != b.model || time.Now().After(b.expiry) {
		b.model, b.tokenCount, b.failedFillerTokens, b.expiry = completion.Model, 0, 0, time.Now().Add(contextBoundLifetime)
	}
	b.tokenCount = max(b.tokenCount, completion.Usage.PromptTokens)
	return b.tokenCount
}

func (b *contextBound) getTokenCount(model string) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if model != b.model {
		return 0
	}
	return b.tokenCount
}

// chooseFiller returns the length of a filler that can show a context of requiredTokens, or 0 if none is needed or likely to succeed.
func (b *contextBound) chooseFiller(requiredTokens int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	fillerTokens := min(2*requiredTokens, maxFillerTokens)
	isLikelyToFail := b.failedFillerTokens > 0 && fillerTokens > b.failedFillerTokens/2 && time.Now().Before(b.failureExpiry)
	if requiredTokens <= b.tokenCount || requiredTokens > maxFillerTokens || isLikelyToFail {
		return 0
	}
	return fillerTokens
}

func (b *contextBound) addFailedFiller(fillerTokens int, isTransient bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.failedFillerTokens, b.failureExpiry = fillerTokens, b.expiry
	if isTransient {
		b.failureExpiry = time.Now().Add(measurementTimeout)
	}
}

// checkPromptIsComplete returns errTruncated if the server dropped any part of the prompt of completion.
// A token has at least one byte, so a prompt with fewer bytes than the context has tokens needs no request.
func (m *modelJudge) checkPromptIsComplete(ctx context.Context, systemPrompt, prompt string, completion *chatResponse) error {
	requiredTokens := len(systemPrompt) + len(prompt) + maxTemplateTokens
	if m.contextBound.addCompletion(completion) >= requiredTokens {
		return nil
	}
	if m.contextBound.chooseFiller(requiredTokens) > 0 {
		if err := m.waitForMeasurement(ctx, prompt, requiredTokens); err != nil {
			return &judge.TransientError{Cause: fmt.Errorf("measure the model's context: %w", err)}
		}
	}
	if m.contextBound.getTokenCount(completion.Model) >= requiredTokens {
		return nil
	}
	return m.compareWithHalves(ctx, systemPrompt, prompt, completion.Usage.PromptTokens)
}

// waitForMeasurement runs one measureContext at a time. That continues if ctx is cancelled, because other cases need its result.
func (m *modelJudge) waitForMeasurement(ctx context.Context, prompt string, requiredTokens int) error {
	select {
	case m.measurementSemaphore <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan struct{})
	releaseCases := sync.OnceFunc(func() {
		<-m.measurementSemaphore
		close(done)
	})
	go func() {
		defer releaseCases()
		m.measureContext(context.WithoutCancel(ctx), prompt, requiredTokens, releaseCases)
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// measureContext tries to raise m.contextBound to requiredTokens. A server may refuse or truncate the padded request.
// If the retries need more than maxMeasurementDelay, it calls releaseCases and continues without priority over them.
func (m *modelJudge) measureContext(ctx context.Context, prompt string, requiredTokens int, releaseCases func()) {
	fillerTokens := m.contextBound.chooseFiller(requiredTokens)
	if fillerTokens == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	var totalDelay time.Duration
	filled, err := m.requestProbe(ctx, probeInstructions+strings.Repeat(fillerToken, fillerTokens), prompt, func(ctx context.Context, delay time.Duration) {
		if totalDelay += delay; totalDelay <= maxMeasurementDelay {
			m.postponeCases(ctx, delay)
			return
		}
		m.contextBound.addFailedFiller(fillerTokens, true)
		releaseCases()
		waitForDelay(ctx, delay)
	})
	if err != nil || m.contextBound.addCompletion(filled) < requiredTokens {
		_, isTransient := errors.AsType[*judge.TransientError](err)
		m.contextBound.addFailedFiller(fillerTokens, isTransient)
	}
}

// requestProbe is requestCompletion with retries under a rate limit, because an error discards the verdict that the probe checks.
func (m *modelJudge) requestProbe(ctx context.Context, systemPrompt, prompt string, waitForRetry func(context.Context, time.Duration)) (*chatResponse, error) {
	for attempt := 1; ; attempt++ {
		completion, err := m.requestCompletion(ctx, systemPrompt, prompt)
		transient, isTransient := errors.AsType[*judge.TransientError](err)
		if !isTransient || !transient.IsRateLimit || attempt == maxProbeAttempts {
			return completion, err
		}
		waitForRetry(ctx, cmp.Or(transient.RetryAfter, defaultRetryDelay))
		if ctx.Err() != nil {
			return nil, err
		}
	}
}

// postponeCases makes Judge refuse new cases during delay.
func (m *modelJudge) postponeCases(ctx context.Context, delay time.Duration) {
	m.delayedProbeCount.Add(1)
	defer m.delayedProbeCount.Add(-1)
	waitForDelay(ctx, delay)
}

func waitForDelay(ctx context.Context, delay time.Duration) {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
}

// compareWithHalves uses the server as the tokenizer: the two halves of a truncated prompt have more tokens than actualTokens.
func (m *modelJudge) compareWithHalves(ctx context.Context, systemPrompt, prompt string, actualTokens int) error {
	middle := findSplitOffset(prompt)
	var tokenCounts [3]int
	for index, messages := range [][2]string{{systemPrompt, prompt[:middle]}, {probeInstructions, "0" + prompt[middle:]}, {probeInstructions, "0"}} {
		completion, err := m.requestProbe(ctx, messages[0], messages[1], m.postponeCases)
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
