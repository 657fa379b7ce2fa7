package console

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/operator/audit"
)

// PrintJSON writes value to standard output as one line. A protobuf message uses its canonical JSON mapping.
func (app *Application) PrintJSON(value any) error { return WriteJSON(app.Stdout, value) }

// PrintError writes err to standard error, as one JSON object if --json is set.
func (app *Application) PrintError(err error, exitCode int) {
	output := app.Stderr
	if app.logQueue != nil {
		output = app.logQueue
	}
	if app.JSONOutput {
		_ = WriteJSON(output, map[string]any{"error": err.Error(), "exit_code": exitCode})
		return
	}
	fmt.Fprint(output, "declog: ", strings.TrimPrefix(EscapeLines(err.Error(), "  "), "  "))
}

func WriteJSON(writer io.Writer, value any) error {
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

// EscapeLines is escapeText for text of several lines, each of which it indents and terminates.
func EscapeLines(text, indent string) string {
	var escaped strings.Builder
	for line := range strings.Lines(text) {
		escaped.WriteString(indent + EscapeText(strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", "    ")) + "\n")
	}
	return escaped.String()
}

// EscapeText makes untrusted text safe for a terminal.
func EscapeText(text string) string { return audit.EscapeText(text) }

// PrintText writes a line to standard output unless --json is set.
func (app *Application) PrintText(format string, arguments ...any) {
	if !app.JSONOutput {
		if _, err := fmt.Fprintf(app.Stdout, format+"\n", arguments...); err != nil {
			app.outputError.CompareAndSwap(nil, &err)
		}
	}
}

// CheckOutput returns the first error of PrintText.
func (app *Application) CheckOutput() error {
	if err := app.outputError.Load(); err != nil {
		return fmt.Errorf("write the output: %w", *err)
	}
	return nil
}

func WriteIndented(output io.Writer, lines []string) {
	for _, line := range lines {
		fmt.Fprintf(output, "  %s\n", EscapeText(line))
	}
}

// NewLogger returns a logger that writes to standard error, in JSON if --json is set.
func (app *Application) NewLogger(level slog.Level) *slog.Logger {
	return app.newLogger(app.Stderr, level)
}

func (app *Application) newLogger(output io.Writer, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if app.JSONOutput {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// PrintNote writes to standard error, as one JSON object if --json is set.
func (app *Application) PrintNote(text string) error {
	if app.JSONOutput {
		return WriteJSON(app.Stderr, map[string]string{"note": text})
	}
	_, err := fmt.Fprintln(app.Stderr, "note:", EscapeText(text))
	return err
}
