package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// maxJSONFileBytes bounds a proposal file or an attestation file, neither of which contains evidence.
const maxJSONFileBytes = 1 << 20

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

// parseJSON refuses duplicate, unknown and differently capitalized fields, any of which would make the signed proposal
// differ from what a reader of the file sees. Its errors name the line and the field instead of Go types.
func parseJSON(text []byte, target any) error {
	err := json.Unmarshal(text, target, json.RejectUnknownMembers(true))
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return newLineError(text, syntactic.ByteOffset, "%s appears twice", describeField(syntactic.JSONPointer))
		}
		return newLineError(text, syntactic.ByteOffset, "invalid JSON: %w", syntactic.Err)
	}
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	if !isSemantic {
		return err
	}
	field, expected := describeField(semantic.JSONPointer), expectedJSONTypes[semantic.GoType.Kind()]
	if errors.Is(err, json.ErrUnknownName) {
		var names []string
		for known := range semantic.GoType.Fields() {
			name, _, _ := strings.Cut(known.Tag.Get("json"), ",")
			names = append(names, name)
		}
		slices.Sort(names)
		return newLineError(text, semantic.ByteOffset, "unknown %s, expected one of %s", field, strings.Join(names, ", "))
	}
	if semantic.GoType == reflect.TypeFor[time.Time]() {
		expected = "an RFC 3339 time"
	}
	return newLineError(text, semantic.ByteOffset, "%s must be %s", field, expected)
}

var expectedJSONTypes = map[reflect.Kind]string{reflect.String: "a string", reflect.Int64: "an integer", reflect.Slice: "an array", reflect.Struct: "an object"}

// requireFields checks the object at pointer in text. A field that is null counts as missing.
func requireFields(text []byte, pointer jsontext.Pointer, object gjson.Result, names ...string) error {
	for _, name := range names {
		if object.Get(name).Type == gjson.Null {
			return newLineError(text, int64(object.Index), "%s is missing", describeField(pointer.AppendToken(name)))
		}
	}
	return nil
}

func newLineError(text []byte, offset int64, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:offset], []byte("\n")), fmt.Errorf(format, arguments...))
}

func describeField(pointer jsontext.Pointer) string {
	if pointer == "" {
		return "document"
	}
	var path string
	for token := range pointer.Tokens() {
		if _, err := strconv.Atoi(token); err == nil {
			path += "[" + token + "]"
		} else {
			path += "." + token
		}
	}
	return fmt.Sprintf("field %.200q", strings.TrimPrefix(path, "."))
}

func formatJSON(value any) ([]byte, error) {
	text, err := json.Marshal(value, jsontext.WithIndent("  "))
	return append(text, '\n'), err
}
