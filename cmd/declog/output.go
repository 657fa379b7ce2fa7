package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// printJSON writes value to standard output as one line. A protobuf message uses its canonical JSON mapping.
func (app *application) printJSON(value any) error { return writeJSON(app.stdout, value) }

// printError writes err to standard error, as one JSON object if --json is set.
func (app *application) printError(err error, exitCode int) {
	if app.jsonOutput {
		_ = writeJSON(app.stderr, map[string]any{"error": err.Error(), "exit_code": exitCode})
		return
	}
	fmt.Fprint(app.stderr, "declog: ", strings.TrimPrefix(escapeLines(err.Error(), "  "), "  "))
}

func writeJSON(writer io.Writer, value any) error {
	if message, isMessage := value.(proto.Message); isMessage {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded) // The encoder removes protojson's unstable whitespace.
	}
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// escapeLines is escapeText for text of several lines, each of which it indents and terminates.
func escapeLines(text, indent string) string {
	var escaped strings.Builder
	for line := range strings.Lines(text) {
		escaped.WriteString(indent + escapeText(strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", "    ")) + "\n")
	}
	return escaped.String()
}

// escapeText makes untrusted text safe for a terminal: control and formatting characters become escape sequences.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// printText writes a line to standard output unless --json is set.
func (app *application) printText(format string, arguments ...any) {
	if !app.jsonOutput {
		fmt.Fprintf(app.stdout, format+"\n", arguments...)
	}
}
