// Package tomlfile reads and writes declog's TOML files. Reading is strict: an unknown key is an error.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// Decode parses content into target. Keys that content lacks keep their values. Errors begin with name and a line.
func Decode(name string, content []byte, target any) error {
	err := toml.NewDecoder(textfile.NewReader(bytes.NewReader(content))).DisallowUnknownFields().Decode(target)
	if missing, isMissing := errors.AsType[*toml.StrictMissingError](err); isMissing {
		line, _ := missing.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", name, line, strings.Join(missing.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, _ := invalid.Position()
		return fmt.Errorf("%s:%d: %w", name, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// Read decodes the file at path into target.
func Read(path string, target any) error {
	content, err := textfile.ReadFile(path, textfile.MaxSettingsBytes)
	if err != nil {
		return err
	}
	return Decode(path, content, target)
}

// Write encodes value into the file at path.
func Write(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o644)
}
