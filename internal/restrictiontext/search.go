package restrictiontext

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

const (
	// maxSearchDepth bounds the rescanning of nested JSON. Deeper values are read as text.
	maxSearchDepth = 16
	// contextLength is the number of bytes on each side of a mention in which a negation is recognized.
	contextLength = 32
)

var (
	negativeWords = []string{"false", "off", "none", "released", "lifted", "removed", "inactive", "ended"}
	// negativeFlags negate only the key whose value they are: the status "disabled" does not release a locked account.
	negativeFlags  = []string{"disabled", "n"}
	linkingWords   = []string{"is", "was", "has", "been", "status"}
	negatingLeads  = []string{" no", " no active", " without", " without a", " not under", " not under a"}
	tagKeyNames    = []string{"tags", "tags_all", "labels"}
	statusKeyNames = []string{"status", "state", "active", "enabled"}
)

// search decides whether the mentions of a restriction in one item apply to subject.
type search struct {
	*Restriction
	subject string
	// isTagMap is set while the searched value holds tags, whose keys are arbitrary and name no subject.
	isTagMap bool
}

// searchLines reads each line that has a mention as a JSON record or as text. The first mention is at start.
func (s search) searchLines(content []byte, start int) (location string, isAsserted bool) {
	for offset := 0; start >= 0; start, _ = s.findMention(content[offset:]) {
		start += offset
		lineStart := bytes.LastIndexByte(content[:start], '\n') + 1
		_, length := s.findMention(content[start:])
		rest, _, _ := bytes.Cut(content[start+length:], []byte("\n"))
		offset = start + length + len(rest)
		if line := content[lineStart:offset]; jsontext.Value(line).IsValid() {
			_, isAsserted = s.searchValue(gjson.ParseBytes(line), false, 0)
		} else {
			isAsserted = s.isAssertedInText(line)
		}
		if isAsserted {
			return fmt.Sprintf("L%d", bytes.Count(content[:lineStart], []byte("\n"))+1), true
		}
	}
	return "", false
}

// searchValue returns the JSON Pointer of an assertion in value. If isNamed, the phrase is in the value's key.
func (s search) searchValue(value gjson.Result, isNamed bool, depth int) (pointer string, isAsserted bool) {
	if value.Type != gjson.JSON || depth == maxSearchDepth {
		if isNamed {
			return "", !isNegative(value) && !slices.Contains(negativeFlags, strings.ToLower(value.Str))
		}
		return "", s.isAssertedInText([]byte(value.String()))
	}
	isReleased := false
	if value.IsObject() {
		if subject := value.Get(s.SubjectKey); !s.isTagMap && subject.Type == gjson.String && !s.overlapsSubject(subject.Str) {
			return "", false
		}
		memberCount := 0
		value.ForEach(func(key, member gjson.Result) bool {
			memberCount++
			isReleased = isReleased || slices.Contains(statusKeyNames, strings.ToLower(key.Str)) && isNegative(member)
			return true
		})
		if isNamed {
			return "", memberCount > 0 && !isReleased
		}
	}
	value.ForEach(func(key, child gjson.Result) bool {
		isChildNamed := isNamed || s.hasMention(key.Str)
		if isChildNamed || s.hasMention(child.Raw) && (!isReleased || child.Type == gjson.JSON) {
			childSearch := s
			childSearch.isTagMap = slices.Contains(tagKeyNames, strings.ToLower(key.Str))
			if pointer, isAsserted = childSearch.searchValue(child, isChildNamed, depth+1); isAsserted {
				pointer = string(jsontext.Pointer("").AppendToken(key.String())) + pointer
			}
		}
		return !isAsserted
	})
	return pointer, isAsserted
}

// overlapsSubject reports whether name is the subject, a parent or a child of it, or a pattern that may cover it.
func (s search) overlapsSubject(name string) bool {
	if prefix, _, isPattern := strings.Cut(name, "*"); isPattern && strings.HasPrefix(s.subject, prefix) {
		return true
	}
	return name == "" || containsPath(name, s.subject) || containsPath(s.subject, name)
}

// isAssertedInText reports whether text has a mention that the adjacent words do not negate.
func (s search) isAssertedInText(text []byte) bool {
	for {
		start, end := s.findMention(text)
		if start < 0 {
			return false
		}
		lead := " " + strings.Join(splitWords(text[max(start-contextLength, 0):start]), " ")
		following := splitWords(text[end:min(end+contextLength, len(text))])
		for len(following) > 0 && slices.Contains(linkingWords, following[0]) {
			following = following[1:]
		}
		isNegated := len(following) > 0 && slices.Contains(negativeWords, following[0]) || slices.Equal(following, []string{"no"}) ||
			slices.ContainsFunc(negatingLeads, func(negation string) bool { return strings.HasSuffix(lead, negation) })
		if !isNegated {
			return true
		}
		text = text[end:]
	}
}

func splitWords(text []byte) []string {
	return strings.FieldsFunc(strings.ToLower(string(text)), func(r rune) bool { return !unicode.IsLetter(r) })
}

func isNegative(value gjson.Result) bool {
	text := strings.ToLower(value.String())
	return text == "" || text == "0" || text == "no" || slices.Contains(negativeWords, text)
}

// containsPath reports whether child is parent or lies below it.
func containsPath(parent, child string) bool {
	remainder, hasPrefix := strings.CutPrefix(child, strings.TrimSuffix(parent, "/"))
	return hasPrefix && (remainder == "" || remainder[0] == '/')
}
