package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// maxResponseBytes limits the output of a command and the body of an HTTP response.
const maxResponseBytes = 16 << 20

var errResponseTooLarge = fmt.Errorf("the response exceeds %d bytes", maxResponseBytes)

// ExternalConfig has the keys that commands and HTTP requests share.
type ExternalConfig struct {
	Kinds []string `toml:"kinds"`
	Scope
	// Select is an optional GJSON path that turns the response into records.
	Select string `toml:"select,omitempty"`
	// DependsOn holds templates of Answer.DependsOn.
	DependsOn []string `toml:"depends_on,omitempty"`
	// DependenciesExist is that of Answer.
	DependenciesExist bool `toml:"dependencies_exist,omitempty"`
}

func (c ExternalConfig) checkKeys() error {
	if len(c.Kinds) == 0 {
		return errors.New("kinds is required")
	}
	for _, template := range c.DependsOn {
		if err := checkTemplate("depends_on", template); err != nil {
			return err
		}
	}
	return checkPatterns(c.Actions, c.Resources)
}

func (c ExternalConfig) coversQuery(query Query) bool {
	return slices.Contains(c.Kinds, query.Kind) && c.includesChange(query.Change)
}

func encodeQuery(query Query) ([]byte, error) {
	return json.Marshal(record{
		"kind": query.Kind, "client": query.Client, "caller": query.Caller,
		"action": query.Change.GetAction(), "resource": query.Change.GetResource(), "content": jsontext.Value(query.Change.GetContent()),
	}, json.Deterministic(true))
}

// parseResponse never quotes response, of which Select may withhold a part.
func (c ExternalConfig) parseResponse(query Query, response []byte) (answer Answer, err error) {
	response, err = io.ReadAll(textfile.NewReader(bytes.NewReader(response)))
	if err != nil || !jsontext.Value(response).IsValid() {
		return Answer{}, fmt.Errorf("the response of %d bytes is not one JSON value without duplicate keys", len(response))
	}
	selected := gjson.ParseBytes(response)
	if c.Select != "" {
		selected = selected.Get(c.Select)
	}
	if selected.Type != gjson.JSON || !jsontext.Value(selected.Raw).IsValid() || slices.ContainsFunc(selected.Array(), func(element gjson.Result) bool { return !element.IsObject() }) {
		return Answer{}, errors.New("the response, or the result of select, is neither a JSON object nor an array of objects")
	}
	for _, element := range selected.Array() {
		answer.Records = append(answer.Records, jsontext.Value(element.Raw))
	}
	for _, template := range c.DependsOn {
		name, err := expandTemplate(template, query, func(value string) string { return value })
		if err != nil {
			return Answer{}, err
		}
		answer.DependsOn = append(answer.DependsOn, name)
	}
	answer.DependenciesExist = c.DependenciesExist
	return answer, nil
}

// placeholderPattern matches {FIELD}, and {FIELD#PREFIX} for the part of the field after a required prefix.
var placeholderPattern = regexp.MustCompile(`\{(action|resource|content(?:\.\w+)+)(?:#([^{}]+))?\}`)

func checkTemplate(key, template string) error {
	if strings.ContainsAny(placeholderPattern.ReplaceAllString(template, ""), "{}") {
		return fmt.Errorf("%s has an unknown placeholder, expected {action}, {resource} or {content.NAME}, each with an optional #PREFIX", key)
	}
	return nil
}

// ErrInvalidChange means that the change does not name an object of the source.
var ErrInvalidChange = errors.New("invalid change")

func expandTemplate(template string, query Query, escape func(string) string) (string, error) {
	fields, err := encodeQuery(query)
	expanded := placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		groups := placeholderPattern.FindStringSubmatch(placeholder)
		field := gjson.GetBytes(fields, groups[1])
		value, hasPrefix := strings.CutPrefix(field.Str, groups[2])
		if !hasPrefix || value == "" || traversalPattern.MatchString(value) {
			err = fmt.Errorf("%w: %s is %.200q, expected a non-empty string for %s without a dot segment or control character", ErrInvalidChange, groups[1], field.String(), placeholder)
		}
		return escape(value)
	})
	return expanded, err
}
