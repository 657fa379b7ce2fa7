package terraform

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

const maskText = "(sensitive value)"

// outputMask hides the copies of sensitive values in Terraform's output, which hides only the marked values and prints
// a copy such as an ID. It is safe for concurrent use.
//
// Invariant: a value that a provider returns is added before Terraform gets it, so no line with it precedes its mask.
type outputMask struct {
	publicTexts []string
	mutex       sync.RWMutex
	// forms has each value as Terraform can print it, without an origin.
	forms sensitiveValueSet
}

func newOutputMask(plan *Plan) *outputMask {
	mask := &outputMask{publicTexts: plan.listPublicTexts(), forms: sensitiveValueSet{}}
	mask.addValues(plan.listSensitiveValues())
	return mask
}

// addResource adds the marked values of a provider's result.
func (m *outputMask) addResource(r stateResource) {
	set := sensitiveValueSet{}
	set.addResource(r.resourceIdentity, r.Values, r.SensitiveValues)
	m.addValues(set.listValues(m.publicTexts))
}

func (m *outputMask) addValues(values []sensitiveValue) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, value := range values {
		quoted := strconv.Quote(value.text)
		if len(value.text) < minSensitiveBytes {
			if !isNumeral(value.text) {
				m.forms[sensitiveValue{text: quoted}] = true
			}
			continue
		}
		m.forms[sensitiveValue{text: value.text}], m.forms[sensitiveValue{text: quoted[1 : len(quoted)-1]}] = true, true
		for line := range strings.Lines(value.text) { // Terraform indents the lines of a text.
			if line = strings.TrimSpace(line); len(line) >= minSubstringBytes {
				m.forms[sensitiveValue{text: line}] = true
			}
		}
	}
}

// maskLine replaces each run of bytes that belong to copies with maskText.
func (m *outputMask) maskLine(line []byte) []byte {
	text, isHidden := convertToLowerCase(line), make([]bool, len(line))
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for form := range m.forms {
		for start := form.findIn(text, 0); start >= 0; start = form.findIn(text, start+1) {
			for index := range len(form.text) {
				isHidden[start+index] = true
			}
		}
	}
	masked := make([]byte, 0, len(line))
	for index, character := range line {
		if !isHidden[index] {
			masked = append(masked, character)
		} else if index == 0 || !isHidden[index-1] {
			masked = append(masked, maskText...)
		}
	}
	return masked
}

// convertToLowerCase returns line in lower case with the same offsets, so it keeps a letter whose length would change.
func convertToLowerCase(line []byte) string {
	lowered := slices.Clone(line)
	for offset, character := range string(line) {
		if lower := unicode.ToLower(character); lower != character && utf8.RuneLen(lower) == utf8.RuneLen(character) {
			utf8.EncodeRune(lowered[offset:], lower)
		}
	}
	return string(lowered)
}
