package justification

import "strings"

// plainScanner recognizes the usual subset of RFC 8785: printable ASCII without escapes, and natural numbers of at most maxPlainDigits.
// It has little code, because every reader runs it once per proposal with cold caches.
type plainScanner struct {
	text    string
	members []jsonMember
}

// maxPlainDigits keeps a number below maxExactInteger.
const maxPlainDigits = 15

// splitPlainObject returns the sorted members of a canonical object within the subset. It reports false for any other text.
func splitPlainObject(text string) (members []jsonMember, isPlain bool) {
	s := plainScanner{text: text, members: make([]jsonMember, 0, typicalMemberCount)}
	isPlain = strings.HasPrefix(text, "{") && s.skipValue(0) && s.text == ""
	return s.members, isPlain
}

func (s *plainScanner) skipPrefix(prefix string) (isFound bool) {
	s.text, isFound = strings.CutPrefix(s.text, prefix)
	return isFound
}

func (s *plainScanner) readString() (content string, isPlain bool) {
	if !s.skipPrefix(`"`) {
		return "", false
	}
	text, length := s.text, 0
	for length < len(text) && ' ' <= text[length] && text[length] <= '~' && text[length] != '"' && text[length] != '\\' {
		length++
	}
	s.text = text[length:]
	return text[:length], s.skipPrefix(`"`)
}

func (s *plainScanner) skipValue(depth int) (isPlain bool) {
	switch {
	case depth >= maxValueDepth:
		return false
	case strings.HasPrefix(s.text, `"`):
		_, isPlain = s.readString()
		return isPlain
	case s.skipPrefix("{}"), s.skipPrefix("[]"), s.skipPrefix("0"), s.skipPrefix("true"), s.skipPrefix("false"), s.skipPrefix("null"):
		return true
	case s.skipPrefix("{"):
		return s.skipMembers(depth)
	case s.skipPrefix("["):
		for s.skipValue(depth + 1) {
			if !s.skipPrefix(",") {
				return s.skipPrefix("]")
			}
		}
		return false
	}
	length := 0
	for length < min(len(s.text), maxPlainDigits) && '0' <= s.text[length] && s.text[length] <= '9' {
		length++
	}
	s.text = s.text[length:]
	return length > 0
}

func (s *plainScanner) skipMembers(depth int) (isPlain bool) {
	for previousKey, isFirst := "", true; ; isFirst = false {
		key, isPlain := s.readString()
		if !isPlain || !isFirst && key <= previousKey || !s.skipPrefix(":") {
			return false
		}
		value := s.text
		if !s.skipValue(depth + 1) {
			return false
		}
		if previousKey = key; depth == 0 {
			s.members = append(s.members, jsonMember{key: key, text: value[:len(value)-len(s.text)]})
		}
		if !s.skipPrefix(",") {
			return s.skipPrefix("}")
		}
	}
}
