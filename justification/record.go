package justification

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
)

var errPartialRecord = errors.New("an attested item supports an obligation only by a whole record: the item, an element of its array, " +
	"or a line of JSON Lines or of plain text")

// checkRecord checks the location of an endorsement's citation, which exists, against the structure of its item. An attestor vouches
// for its records, and not for the values that they repeat, which the requester may have written.
func (c *Case) checkRecord(key citationKey) error {
	content, parsed := c.getContent(key.item), c.parseItemLocked(key.item)
	if errors.Is(parsed.err, jsontext.ErrDuplicateName) {
		return parsed.err
	}
	switch {
	case key.location == "" || !c.requiresAttestation(key):
	case strings.HasPrefix(key.location, "/") && parsed.root.IsArray() && strings.Count(key.location, "/") == 1:
	case strings.HasPrefix(key.location, "L") && isRecordLine(content, parsed, key.location):
	default:
		return errPartialRecord
	}
	return nil
}

func isRecordLine(content []byte, parsed *parsedItem, location string) bool {
	line, _ := findLine(content, location)
	if line = bytes.TrimSpace(line); parsed.err == nil {
		return bytes.Equal(line, bytes.TrimSpace(content)) ||
			parsed.root.IsArray() && slices.ContainsFunc(parsed.root.Array(), func(element gjson.Result) bool { return element.Raw == string(line) })
	}
	if value, _ := parseText(line, MaxAttestedValueBytes); value.Type == gjson.String {
		return true
	}
	return parsed.hasOnlyJSONLines(content)
}

func isJSONLines(content []byte) bool {
	for line := range bytes.Lines(content) {
		if len(bytes.TrimSpace(line)) > 0 && !jsontext.Value(line).IsValid() {
			return false
		}
	}
	return true
}
