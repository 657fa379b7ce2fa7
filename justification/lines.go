package justification

import (
	"bytes"
	"iter"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
)

// parsedLine is a line of an item that is no JSON document, with the result of parseText under MaxAttestedValueBytes.
type parsedLine struct {
	location         string
	value            gjson.Result
	isValid, isBlank bool
}

// iterateLines takes the item's content. It parses the lines once, unless there are too many to be records.
func (i *parsedItem) iterateLines(content []byte) iter.Seq[parsedLine] {
	i.parseLines.Do(func() {
		if count := bytes.Count(content, []byte{'\n'}); count <= MaxRecords {
			i.lines = slices.AppendSeq(make([]parsedLine, 0, count+1), parseLines(content))
		}
	})
	if i.lines == nil {
		return parseLines(content)
	}
	return slices.Values(i.lines)
}

func parseLines(content []byte) iter.Seq[parsedLine] {
	return func(yield func(parsedLine) bool) {
		number := 0
		for text := range bytes.Lines(content) {
			number++
			value, err := parseText(bytes.TrimRight(text, "\r\n"), MaxAttestedValueBytes)
			line := parsedLine{"L" + strconv.Itoa(number), value, err == nil, len(bytes.TrimSpace(text)) == 0}
			if !yield(line) {
				return
			}
		}
	}
}

// hasOnlyJSONLines is isJSONLines for the item's content, which it validates once.
func (i *parsedItem) hasOnlyJSONLines(content []byte) bool {
	i.validateLines.Do(func() {
		isStructured := func(line parsedLine) bool { return line.isBlank || line.value.Type == gjson.JSON }
		i.isJSONLines = true
		for line := range i.iterateLines(content) {
			if !isStructured(line) {
				i.isJSONLines = isJSONLines(content)
				return
			}
		}
	})
	return i.isJSONLines
}
