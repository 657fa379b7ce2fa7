package secrets

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/pelletier/go-toml/v2"
	gitleaks "github.com/zricethezav/gitleaks/v8/config"
)

const (
	planDescription = "a Terraform plan or state, or an excerpt of one"
	// A rule is tried from leadingBytes before each of its keywords to trailingBytes after it.
	leadingBytes, trailingBytes = 320, 480
	// These bound the text before a match that can allow it, for AllowedPrefix and for an allowlist.
	maxPrefixBytes, maxAllowlistPrefixBytes = 32, 160
	// prefilterSpeedup is a low estimate of how many times faster a prefilter reads than a rule.
	prefilterSpeedup = 8
	// maxAllowedValueCount bounds the repetitions of one match of a rule with HasSeveralValues.
	maxAllowedValueCount = 12
)

// replacedRuleIDs are the rules of gitleaks that rules.toml replaces.
var replacedRuleIDs = []string{"generic-api-key", "kubernetes-secret-yaml"}

//go:embed rules.toml
var additionalRules string

// lazyPattern compiles at its first use, because most content has the keywords of few rules.
type lazyPattern struct {
	load func() *regexp.Regexp
}

// UnmarshalText drops the optional identifier prefix of gitleaks' rules, which only lengthens the reported match.
func (p *lazyPattern) UnmarshalText(text []byte) error {
	source := strings.ReplaceAll(string(text), `[\w.-]{0,50}?`, "")
	p.load = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(source) })
	return nil
}

// rule and allowlist have the members of a gitleaks configuration. Conditions on file paths are ignored.
type rule struct {
	ID          string
	Regex       *lazyPattern
	SecretGroup int
	Entropy     float64
	Keywords    []string
	Allowlists  []allowlist
	// IsAnchored tries Regex, which starts with ^, only at the start of a keyword. That keeps frequent keywords cheap.
	IsAnchored bool
	// HasSeveralValues continues after an allowed value with the next member of the object. Regex must skip a value of asterisks.
	HasSeveralValues bool
	// AllowedPrefix, if set, allows a match that follows a match of it.
	AllowedPrefix *lazyPattern
	Prefilter     prefilter
}

// prefilter states what holds for every match of a rule, so that Regex is not tried on most text with a frequent keyword.
type prefilter struct {
	// Regex, if set, matches a part of it. It starts with a literal, which is fast to find.
	Regex *lazyPattern
	// AnyOf, if not empty, has a part of it.
	AnyOf []string
	// RunLength, if not 0, is the exact length of a run of base64 symbols in it.
	RunLength int
	// MaxBytes, if not 0, exceeds its length. It then contains the keyword.
	MaxBytes int
}

func (p prefilter) mayMatch(text []byte) bool {
	if len(p.AnyOf) > 0 {
		return slices.ContainsFunc(p.AnyOf, func(part string) bool { return bytes.Contains(text, []byte(part)) })
	}
	if p.RunLength == 0 {
		return p.Regex == nil || p.Regex.load().Match(text)
	}
	for start, end := 0, 0; start < len(text); start = end + 1 {
		if end = base64Alphabet.findEnd(text, start); end-start == p.RunLength {
			return true
		}
	}
	return false
}

type allowlist struct {
	// RegexTarget is empty for the secret, "prefix" for the text that precedes the secret, and else selects the whole match.
	RegexTarget string
	Regexes     []lazyPattern
	Stopwords   []string
}

type ruleSet struct {
	keywords keywordIndex
	// rulesByKeyword is indexed by the number of a keyword.
	rulesByKeyword [][]*rule
	awsSecretKey   *rule
}

var loadRuleSet = sync.OnceValue(func() *ruleSet {
	set := &ruleSet{}
	rulesByKeyword := map[string][]*rule{}
	additionsByID := map[string]rule{}
	for _, source := range []string{additionalRules, gitleaks.DefaultConfig} {
		var config struct {
			Rules     []*rule
			Allowlist allowlist
		}
		if err := toml.Unmarshal([]byte(source), &config); err != nil {
			panic(fmt.Sprintf("embedded secret rules: %v", err))
		}
		for _, r := range config.Rules {
			r.Allowlists = slices.Concat(r.Allowlists, additionsByID[r.ID].Allowlists, []allowlist{config.Allowlist})
			if addition, isFound := additionsByID[r.ID]; isFound {
				r.Prefilter = addition.Prefilter
			}
			if r.Regex == nil || slices.Contains(replacedRuleIDs, r.ID) {
				additionsByID[r.ID] = *r
				continue
			}
			if r.ID == awsSecretKeyRuleID {
				set.awsSecretKey = r
			}
			for _, keyword := range r.Keywords {
				rulesByKeyword[strings.ToLower(keyword)] = append(rulesByKeyword[strings.ToLower(keyword)], r)
			}
		}
	}
	for keyword, rules := range rulesByKeyword {
		set.keywords.addKeyword(keyword, len(set.rulesByKeyword))
		set.rulesByKeyword = append(set.rulesByKeyword, rules)
	}
	return set
})

// window is a range of text around one or more keywords of a rule.
type window struct {
	rule       *rule
	start, end int
}

// findMatch returns a secret that has a keyword in text[start:end]. Without one, or if addWork fails, description is empty.
func (s *ruleSet) findMatch(text []byte, start, end int, addWork func(byteCount int) error) (offset int, description string) {
	if addWork(end-start) != nil {
		return 0, ""
	}
	var windows []*window
	lastWindows := map[*rule]*window{}
	for _, match := range s.keywords.findKeywords(text[start:end]) {
		position, length := match.lastOffset, len(match.text)
		for _, r := range s.rulesByKeyword[match.number] {
			first := max(start+position-cmp.Or(r.Prefilter.MaxBytes, leadingBytes), 0)
			last := min(start+position+cmp.Or(r.Prefilter.MaxBytes, trailingBytes), len(text))
			if r.ID == kubernetesRuleID {
				keywordOffset := start + position - length + 1
				offsets, readBytes := findDataMembers(text, keywordOffset)
				if addWork(readBytes) != nil {
					return 0, ""
				}
				for _, offset := range offsets {
					windows = append(windows, &window{r, offset, min(offset+trailingBytes, len(text))})
				}
				if hasAnyPrefix(text[keywordOffset:], `"type"`, "'type'", "type:") { // It identifies only its own object as a Secret.
					continue
				}
			}
			if r.IsAnchored {
				windows = append(windows, &window{r, start + position - length + 1, last})
			} else if previous := lastWindows[r]; previous != nil && previous.end >= first {
				previous.end = last
			} else {
				lastWindows[r] = &window{r, first, last}
				windows = append(windows, lastWindows[r])
			}
		}
	}
	for _, w := range windows {
		workBytes := w.extendToTokens(text)
		mayMatch := w.rule.Prefilter.mayMatch(text[w.start:w.end])
		if !mayMatch {
			workBytes /= prefilterSpeedup
		}
		if addWork(workBytes) != nil {
			break
		}
		if !mayMatch {
			continue
		}
		if offset = w.findSecret(text); offset >= 0 {
			return offset, describeRule(w.rule.ID)
		}
	}
	return 0, ""
}

func describeRule(ruleID string) string {
	if strings.HasPrefix(ruleID, "terraform-") {
		return planDescription
	}
	return fmt.Sprintf("a credential (rule %s)", ruleID)
}

// extendToTokens keeps w from splitting a token, which would miss a long credential, and give a pattern a false word boundary.
func (w *window) extendToTokens(text []byte) (readBytes int) {
	isToken := func(character byte) bool {
		return base64Alphabet[character] || strings.IndexByte("_-.", character) >= 0
	}
	start, end := w.start, w.end
	for !w.rule.IsAnchored && start > max(w.start-maxMatchBytes, 0) && isToken(text[start]) {
		start--
	}
	for end < min(w.end+maxMatchBytes, len(text)) && isToken(text[end-1]) {
		end++
	}
	// Inside a token that is longer than any credential, the extended windows would overlap many times.
	if start != w.start-maxMatchBytes {
		w.start = start
	}
	if end != w.end+maxMatchBytes {
		w.end = end
	}
	return end - start
}

// findSecret returns the offset in text of the rule's first match that is not allowed, or -1.
func (w *window) findSecret(text []byte) int {
	start, end := w.start, w.end
	if prefix := w.rule.AllowedPrefix; prefix != nil && prefix.load().Match(text[max(start-maxPrefixBytes, 0):start]) {
		return -1
	}
	excerpt := text[start:end]
	for _, match := range w.rule.Regex.load().FindAllSubmatchIndex(excerpt, -1) {
		secretStart, secretEnd := w.rule.locateSecret(match)
		if w.rule.isSecret(text[:start+secretStart], string(excerpt[match[0]:match[1]]), string(excerpt[secretStart:secretEnd])) && !isInsideBase64(text, start+match[0], start+secretEnd) {
			return start + match[0]
		}
		if w.rule.HasSeveralValues && w.rule.hasSecretMember(text, start+match[0], min(start+match[1]+trailingBytes, end)) {
			return start + match[0]
		}
	}
	return -1
}

// hasSecretMember masks each allowed value in a copy of the object at text[start:end], so that Regex selects the next value.
func (r *rule) hasSecretMember(text []byte, start, end int) bool {
	object := string(text[start:end])
	for range maxAllowedValueCount {
		match := r.Regex.load().FindStringSubmatchIndex(object)
		if match == nil {
			break
		}
		valueStart, valueEnd := r.locateSecret(match)
		if match[0] != 0 || valueStart == 0 { // The object has no further value.
			break
		}
		if r.isSecret(text[:start+valueStart], object[:match[1]], object[valueStart:valueEnd]) && !isInsideBase64(text, start, start+valueEnd) {
			return true
		}
		object = object[:valueStart] + strings.Repeat("*", valueEnd-valueStart) + object[valueEnd:]
	}
	return false
}

// locateSecret returns the range of the first group of match that is not empty, from SecretGroup on, or else that of match.
func (r *rule) locateSecret(match []int) (start, end int) {
	for group := max(r.SecretGroup, 1); 2*group < len(match); group++ {
		if start, end = match[2*group], match[2*group+1]; end > start {
			return start, end
		}
	}
	return match[0], match[1]
}

func (r *rule) isSecret(precedingText []byte, matched, secret string) bool {
	if computeEntropy(secret) <= r.Entropy {
		return false
	}
	return !slices.ContainsFunc(r.Allowlists, func(list allowlist) bool {
		target := matched
		switch list.RegexTarget {
		case "":
			target = strings.Trim(secret, `"`)
		case "prefix":
			target = string(precedingText[max(len(precedingText)-maxAllowlistPrefixBytes, 0):])
		}
		return slices.ContainsFunc(list.Regexes, func(pattern lazyPattern) bool { return pattern.load().MatchString(target) }) ||
			slices.ContainsFunc(list.Stopwords, func(word string) bool { return strings.Contains(strings.ToLower(secret), word) })
	})
}

// computeEntropy returns the Shannon entropy of text in bits per byte.
func computeEntropy(text string) (entropy float64) {
	var counts [256]int
	for _, character := range []byte(text) {
		counts[character]++
	}
	for _, count := range counts {
		if frequency := float64(count) / float64(len(text)); count > 0 {
			entropy -= frequency * math.Log2(frequency)
		}
	}
	return entropy
}
