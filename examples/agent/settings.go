package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
)

const (
	defaultParameters = `{"temperature": 0, "max_tokens": 4096, "response_format": {"type": "json_object"}}`
	// maxTemplateTokens bounds what a chat template adds to two messages.
	maxTemplateTokens = 1024
)

// requestSettings holds what every request has in common, beside its model.
type requestSettings struct {
	parameters map[string]any
	// parametersDigest is part of the judge version, because other sampling needs another calibration.
	parametersDigest [sha256.Size]byte
	// maxPromptBytes is the number of tokens that the context leaves to both messages. A token has at least one byte,
	// so a prompt of that many bytes is complete with any tokenizer.
	maxPromptBytes int
}

func parseRequestSettings(parametersJSON string, contextTokens int) (settings requestSettings, _ error) {
	if err := json.Unmarshal([]byte(parametersJSON), &settings.parameters); err != nil {
		return settings, fmt.Errorf("-parameters is not a JSON object: %w", err)
	}
	for _, name := range []string{"model", "messages", "stream"} {
		if _, isSet := settings.parameters[name]; isSet {
			return settings, fmt.Errorf("-parameters must not set %q", name)
		}
	}
	_, hasTemperature := settings.parameters["temperature"].(float64)
	maxTokens, _ := settings.parameters["max_tokens"].(float64)
	maxCompletionTokens, _ := settings.parameters["max_completion_tokens"].(float64)
	outputTokens := int(min(max(maxTokens, maxCompletionTokens), math.MaxInt32))
	if !hasTemperature || outputTokens < 1 {
		return settings, errors.New("-parameters needs temperature, and max_tokens or max_completion_tokens: a server's defaults can change after a calibration")
	}
	if settings.maxPromptBytes = contextTokens - outputTokens - maxTemplateTokens; settings.maxPromptBytes <= 0 {
		return settings, fmt.Errorf("-context-tokens is %d, expected the model's context length on this server, above %d", contextTokens, outputTokens+maxTemplateTokens)
	}
	// A float64 rounds an integer above 2^53, such as a seed.
	decoder := json.NewDecoder(strings.NewReader(parametersJSON))
	decoder.UseNumber()
	if err := decoder.Decode(&settings.parameters); err != nil {
		return settings, err
	}
	normalizeNumbers(settings.parameters)
	canonical, err := json.Marshal(settings.parameters)
	settings.parametersDigest = sha256.Sum256(canonical)
	return settings, err
}

// normalizeNumbers replaces each json.Number in value by a float64, so that 1 and 1.0 have one digest. It keeps the text of a number from 2^53 on.
func normalizeNumbers(value any) any {
	switch typed := value.(type) {
	case json.Number:
		if number, err := typed.Float64(); err == nil && math.Abs(number) < 1<<53 {
			return number
		}
	case map[string]any:
		for name, member := range typed {
			typed[name] = normalizeNumbers(member)
		}
	case []any:
		for index, element := range typed {
			typed[index] = normalizeNumbers(element)
		}
	}
	return value
}

func (s requestSettings) formatVersion(model string) string {
	return fmt.Sprintf("%s/prompt-%d/%x", model, promptRevision, s.parametersDigest[:4])
}
