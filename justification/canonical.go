package justification

import "strings"

// maxPlainDigits keeps an integer exact in a float64.
const maxPlainDigits = 15

// isPlainCanonicalObject recognizes the usual subset of RFC 8785 canonical objects without rewriting them: ASCII
// strings without escapes, and small natural numbers. Other content may still be canonical.
func isPlainCanonicalObject(content string) bool {
	remaining, isValid := skipPlainValue(content)
	return isValid && remaining == "" && content[0] == '{'
}

// skipPlainValue returns what follows the value at the start of text.
func skipPlainValue(text string) (remaining string, isValid bool) {
	switch {
	case text == "":
		return "", false
	case text[0] == '{':
		return skipPlainElements(text[1:], "}")
	case text[0] == '[':
		return skipPlainElements(text[1:], "]")
	case text[0] == '"':
		_, remaining, isValid = cutPlainString(text)
		return remaining, isValid
	case '1' <= text[0] && text[0] <= '9':
		remaining = strings.TrimLeft(text, "0123456789")
		return remaining, len(text)-len(remaining) <= maxPlainDigits
	}
	for _, literal := range [...]string{"0", "true", "false", "null"} {
		if remaining, isValid = strings.CutPrefix(text, literal); isValid {
			break
		}
	}
	return remaining, isValid
}

// skipPlainElements returns what follows the end of an array or of an object, whose keys must ascend.
func skipPlainElements(text, terminator string) (remaining string, isValid bool) {
	previousKey, hasNext := "", !strings.HasPrefix(text, terminator)
	for hasNext {
		if terminator == "}" {
			key, rest, isKey := cutPlainString(text)
			if !isKey || key <= previousKey || !strings.HasPrefix(rest, ":") {
				return "", false
			}
			previousKey, text = key, rest[1:]
		}
		if text, isValid = skipPlainValue(text); !isValid {
			return "", false
		}
		text, hasNext = strings.CutPrefix(text, ",")
	}
	return strings.CutPrefix(text, terminator)
}

func cutPlainString(text string) (value, remaining string, isValid bool) {
	if !strings.HasPrefix(text, `"`) {
		return "", "", false
	}
	for end := 1; end < len(text) && ' ' <= text[end] && text[end] <= '~' && text[end] != '\\'; end++ {
		if text[end] == '"' {
			return text[1:end], text[end+1:], true
		}
	}
	return "", "", false
}
