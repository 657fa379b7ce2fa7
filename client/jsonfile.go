package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// maxJSONFileBytes bounds a proposal file or an attestation file, neither of which contains evidence.
const maxJSONFileBytes = 1 << 20

// jsonParser is strict where encoding/json is lenient: it refuses duplicate, unknown and differently capitalized
// fields, any of which would make the signed proposal differ from what a reader of the file sees.
type jsonParser struct {
	decoder *json.Decoder
}

// fieldParsers maps the name of a field to a *string, an *int64 or a func(path string) error.
type fieldParsers map[string]any

// readJSONFile returns a file's text in UTF-8 without a byte order mark.
func readJSONFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(file), maxJSONFileBytes+1))
	if len(text) > maxJSONFileBytes {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, maxJSONFileBytes)
	}
	return text, err
}

// parseJSON calls parse on a syntactically valid document, and adds the line number to any error.
func parseJSON(text []byte, parse func(*jsonParser) error) error {
	addLine := func(offset int64, err error) error {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:offset], []byte("\n")), err)
	}
	if !utf8.Valid(text) {
		return errors.New("text is not valid UTF-8")
	}
	if syntaxError, isInvalid := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage))); isInvalid {
		return addLine(max(syntaxError.Offset-1, 0), fmt.Errorf("invalid JSON: %w", syntaxError))
	}
	parser := &jsonParser{decoder: json.NewDecoder(bytes.NewReader(text))}
	if err := parse(parser); err != nil {
		return addLine(parser.decoder.InputOffset(), err)
	}
	return nil
}

// parseObject reads the object at path, which is empty at the top level.
func (p *jsonParser) parseObject(path string, fields fieldParsers, required ...string) error {
	if token, _ := p.decoder.Token(); token != json.Delim('{') {
		if path == "" {
			return errors.New("document must be an object")
		}
		return fmt.Errorf("field %q must be an object", path)
	}
	joinPath := func(name string) string { return strings.TrimPrefix(path+"."+name, ".") }
	var seen []string
	for p.decoder.More() {
		token, _ := p.decoder.Token() // The syntax is valid, so this is a field name.
		name, _ := token.(string)
		if fields[name] == nil {
			return fmt.Errorf("unknown field %q, expected one of %s", joinPath(name), strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if slices.Contains(seen, name) {
			return fmt.Errorf("field %q appears twice", joinPath(name))
		}
		seen = append(seen, name)
		if err := p.parseValue(joinPath(name), fields[name]); err != nil {
			return err
		}
	}
	_, _ = p.decoder.Token()
	for _, name := range required {
		if !slices.Contains(seen, name) {
			return fmt.Errorf("field %q is missing", joinPath(name))
		}
	}
	return nil
}

func (p *jsonParser) parseArray(path string, parseElement func(path string) error) error {
	if token, _ := p.decoder.Token(); token != json.Delim('[') {
		return fmt.Errorf("field %q must be an array", path)
	}
	for index := 0; p.decoder.More(); index++ {
		if err := parseElement(fmt.Sprintf("%s[%d]", path, index)); err != nil {
			return err
		}
	}
	_, _ = p.decoder.Token()
	return nil
}

func (p *jsonParser) parseValue(path string, target any) error {
	if parse, isFunction := target.(func(string) error); isFunction {
		return parse(path)
	}
	if typeError, isWrongType := errors.AsType[*json.UnmarshalTypeError](p.decoder.Decode(target)); isWrongType {
		return fmt.Errorf("field %q has type %s, expected %s", path, typeError.Value, typeError.Type)
	}
	return nil
}

func formatJSON(value any) ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	err := encoder.Encode(value)
	return text.Bytes(), err
}
