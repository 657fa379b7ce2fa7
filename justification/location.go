package justification

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

const (
	// MaxLocationLength limits a citation's location, in bytes.
	MaxLocationLength = 256
	// MaxValueBytes limits the text of the value that an endorsement cites.
	MaxValueBytes = 64 << 10
	// MaxAttestedValueBytes replaces MaxValueBytes for an obligation with attestors, whose values no proposer writes.
	MaxAttestedValueBytes = 512 << 10
	// maxValueDepth limits the nesting of a value that reaches CEL, because each level is scanned again.
	maxValueDepth = 32
)

// TrimByteOrderMark removes the UTF-8 byte order mark that some editors write.
func TrimByteOrderMark(content []byte) []byte { return bytes.TrimPrefix(content, []byte("\ufeff")) }

// parseDocument accepts one JSON value in valid UTF-8 without duplicate keys, which parsers resolve differently.
func parseDocument(content []byte) (gjson.Result, error) {
	if jsontext.Value(content).IsValid() {
		return gjson.ParseBytes(content), nil
	}
	if err := jsontext.NewDecoder(bytes.NewBuffer(content)).SkipValue(); err != nil {
		return gjson.Result{}, fmt.Errorf("invalid JSON: %w", err)
	}
	return gjson.Result{}, errors.New("invalid JSON: data after the top-level value")
}

// resolvePointer evaluates an RFC 6901 JSON Pointer without decoding the values that it skips.
func resolvePointer(document gjson.Result, pointer jsontext.Pointer) (gjson.Result, error) {
	if !pointer.IsValid() {
		return gjson.Result{}, errors.New(`expected a JSON Pointer, or "L" and a line number`)
	}
	value := document
	for token := range pointer.Tokens() {
		var child gjson.Result
		if value.IsObject() || value.IsArray() {
			value.ForEach(func(key, element gjson.Result) bool {
				if key.String() == token {
					child = element
				}
				return !child.Exists()
			})
		}
		if !child.Exists() {
			return gjson.Result{}, fmt.Errorf("no member or element %q", token)
		}
		value = child
	}
	return value, nil
}

// findLine returns the line at a location of the form "L12", without its line terminator.
func findLine(content []byte, location string) ([]byte, error) {
	digits := strings.TrimPrefix(location, "L")
	number, err := strconv.ParseUint(digits, 10, 31)
	if err != nil || digits[0] == '0' {
		return nil, errors.New("expected a line number from 1, without sign or leading zeros")
	}
	var lineCount uint64
	for line := range bytes.Lines(content) {
		if lineCount++; lineCount == number {
			return bytes.TrimRight(line, "\r\n"), nil
		}
	}
	return nil, fmt.Errorf("the item has %d lines", lineCount)
}

// parseText returns the value of a cited line or whole item. Text that starts with "{" must be a JSON object.
// Other text is a string unless it is a JSON array, because log lines often start with "[".
func parseText(text []byte, maxBytes int) (gjson.Result, error) {
	if len(text) > maxBytes {
		return gjson.Result{}, newValueSizeError(len(text), maxBytes)
	}
	if kind := jsontext.Value(text).Kind(); kind == '{' || kind == '[' && jsontext.Value(text).IsValid() {
		return parseDocument(text)
	}
	if !utf8.Valid(text) {
		return gjson.Result{}, errors.New("the cited text is not UTF-8")
	}
	return gjson.Result{Type: gjson.String, Str: strings.ReplaceAll(string(text), "\r\n", "\n")}, nil
}

// checkValueLimits bounds the work that CEL's cost model does not count: scanning and comparing JSON text.
func checkValueLimits(text string, maxBytes int) error {
	if len(text) > maxBytes {
		return newValueSizeError(len(text), maxBytes)
	}
	if strings.Count(text, "{")+strings.Count(text, "[") <= maxValueDepth {
		return nil
	}
	decoder := jsontext.NewDecoder(strings.NewReader(text))
	for decoder.StackDepth() <= maxValueDepth {
		if _, err := decoder.ReadToken(); err != nil {
			return nil // The end of the text, or a syntax error that the caller reports.
		}
	}
	return fmt.Errorf("JSON nesting exceeds %d levels", maxValueDepth)
}

func newValueSizeError(size, maxBytes int) error {
	return fmt.Errorf("the cited value has %d bytes, the limit is %d", size, maxBytes)
}
