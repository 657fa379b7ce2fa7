package simulated

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

// restriction is a phrase, such as "legal hold", that forbids a change if any item asserts it.
type restriction struct {
	// subjectKey is the JSON member that says to what a record applies: "resource", or a member of the change's content.
	subjectKey string
	phrase
}

// searchBundle scans every item and returns an objection that cites the first assertion, or nil.
func (r *restriction) searchBundle(c *justification.Case) *objection {
	var first *objection
	for index, item := range c.Bundle.Manifest.GetItems() {
		content := justification.TrimByteOrderMark(c.Bundle.Contents[index])
		isUTF16 := bytes.HasPrefix(content, []byte{0xff, 0xfe}) || bytes.HasPrefix(content, []byte{0xfe, 0xff})
		if isUTF16 {
			content, _ = io.ReadAll(textfile.NewReader(bytes.NewReader(content))) // The decoder replaces what is invalid.
		}
		start, _ := r.findMention(content)
		if start < 0 || first != nil || item.GetKind() == bundle.KindErrorInjection || isToolArgument(c, item) {
			continue
		}
		s := r.newSearch(c)
		var location string
		var isAsserted bool
		if document, err := c.ParseItem(uint32(index + 1)); err == nil {
			location, isAsserted = s.searchValue(document, false, 0)
		} else {
			location, isAsserted = s.searchLines(content, start)
		}
		if len(location) > justification.MaxLocationLength || isUTF16 {
			location = ""
		}
		if isAsserted {
			first = &objection{
				citation:  &pb.Citation{Item: uint32(index + 1), Location: location},
				rationale: fmt.Sprintf("item %q asserts \"%s %s\" for %s", item.GetName(), r.firstWords[0], r.lastWord, s.subject),
			}
		}
	}
	return first
}

// isToolArgument reports whether item repeats an agent's text, such as a file that it writes.
func isToolArgument(c *justification.Case, item *pb.Item) bool {
	return c.Policy.Source.GetDomain() == domains.ToolCall && slices.Contains([]string{"call", "call-arguments", domains.KindApproval}, item.GetKind())
}

// searchPlannedValues searches the values of a Terraform resource, such as its tags.
func (r *restriction) searchPlannedValues(c *justification.Case) (pointer string, isAsserted bool) {
	values := gjson.Get(c.Change.GetContent(), "terraform")
	if !values.Exists() {
		return "", false
	}
	return r.newSearch(c).searchValue(values, false, 0)
}

func (r *restriction) newSearch(c *justification.Case) search {
	if r.subjectKey == "resource" {
		return search{restriction: r, subject: c.Change.GetResource()}
	}
	return search{restriction: r, subject: gjson.Get(c.Change.GetContent(), r.subjectKey).String()}
}

// search decides whether the mentions of a restriction in one item apply to subject.
type search struct {
	*restriction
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
		if subject := value.Get(s.subjectKey); !s.isTagMap && subject.Type == gjson.String && !s.overlapsSubject(subject.Str) {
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
