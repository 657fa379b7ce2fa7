package cli

import (
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/cli/console"
)

func TestUsageErrorIsJSONAtAnyPositionOfTheFlag(t *testing.T) {
	for commandLine, expectsJSON := range map[string]bool{
		"submit a --timeout 30 --json":              true,
		"submit a --unknown --json=true":            true,
		"unknown --json":                            true,
		"--json unknown":                            true,
		"submit a --json --timeout 30 --json=false": false,
		"submit --timeout 30 -- --json":             false,
	} {
		var stderr strings.Builder
		if code := run(t.Context(), strings.Fields(commandLine), io.Discard, &stderr); code != console.ExitUsage || json.Valid([]byte(stderr.String())) != expectsJSON {
			t.Errorf("%q exits with %d and prints %q, expected a usage error, in JSON: %t", commandLine, code, &stderr, expectsJSON)
		}
	}
}
