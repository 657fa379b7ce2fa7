package justification

import (
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// ReadLocation returns the text that location cites in an item's content.
func ReadLocation(content []byte, location string) (string, error) {
	content = TrimByteOrderMark(content)
	if location == "" {
		return string(content), nil
	}
	if strings.HasPrefix(location, "L") {
		line, err := findLine(content, location)
		return string(line), err
	}
	document, err := parseDocument(content)
	if err != nil {
		return "", err
	}
	value, err := resolvePointer(document, jsontext.Pointer(location))
	return value.Raw, err
}
