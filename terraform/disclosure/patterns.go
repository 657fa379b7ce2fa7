package disclosure

import (
	"regexp"
	"strings"
)

var (
	// escapeText returns the pattern that matches only its argument.
	escapeText = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`).Replace
	// escapeSequence also matches a backslash that ends a pattern.
	escapeSequence = regexp.MustCompile(`(?s)\\.?`)
)

// normalizePattern escapes each backslash that precedes no special character, so that it stands for itself.
// A pattern without a wildcard then equals escapeText of the one text that it matches.
func normalizePattern(pattern string) string {
	if !strings.Contains(pattern, `\`) {
		return pattern
	}
	return escapeSequence.ReplaceAllStringFunc(pattern, func(sequence string) string {
		if strings.ContainsAny(sequence[1:], `\*?`) {
			return sequence
		}
		return `\` + sequence
	})
}

func hasWildcard(pattern string) bool {
	return strings.ContainsAny(pattern, "*?") && strings.ContainsAny(escapeSequence.ReplaceAllString(pattern, ""), "*?")
}

// unescapePattern takes a result of normalizePattern.
func unescapePattern(pattern string) string {
	return escapeSequence.ReplaceAllStringFunc(pattern, func(sequence string) string { return sequence[1:] })
}
