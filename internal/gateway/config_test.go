package gateway

import (
	"log/slog"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/tomlfile"
)

func TestInvalidConfigurationNamesItsCause(t *testing.T) {
	directory := t.TempDir()
	writeTokenFiles(t, directory)
	const valid = "tokens.ann = {file = 'ann.token', scope = ['*']}\nmcp.files = {command = ['server'], read_only = ['read']}\n"
	for addition, expectedText := range map[string]string{
		`listen = ":8470"`:            "without TLS",
		`listen = "8470"`:             "listen: ",
		`tls_key_file = "key.pem"`:    "expected both",
		`wait_seconds = nan`:          "wait_seconds is NaN",
		`limits.concurrent_calls = 0`: "expected positive values",

		`tokens.bob = {file = 'ann.token', scope = ['*']}`:                                      "has the same token",
		`tokens."ci:a" = {file = 'bob.token', scope = ['*']}`:                                   `has the name "ci:a"`,
		`tokens.bob = {file = 'bob.token'}`:                                                     "[tokens.bob]: file and scope are required",
		`issuers.ci = {url = 'https://ci.example', scope = '["*"]'}`:                            "audience",
		`issuers.ci = {url = 'http://ci.example', audience = 'a', scope = '["*"]'}`:             "expected https",
		`issuers.ci = {url = 'https://ci.example', audience = 'a', scope = '"*"'}`:              "scope has the type string",
		`mcp.b = {command = ['a'], url = 'http://b.example', read_only = ['a']}`:                "expected either command",
		`mcp.b = {command = ['a']}`:                                                             "every call would be denied",
		`mcp.b = {command = ['a'], tools.a.resource = 'args.path'}`:                             `[mcp.b]: tool "a": resource is not a valid CEL`,
		`mcp.b = {command = ['a'], read_only = ['a'], tools.a.action = 'a'}`:                    "is in read_only",
		`mcp.b = {command = ['a'], read_only = ['a'], environment.A = '${UNSET_IN_TEST}'}`:      "${UNSET_IN_TEST}, which is not set",
		`http.b = {url = 'b.example', tools.a.route = 'PUT /a'}`:                                "url must have the form",
		`http.b = {url = 'http://b.example', tools.a.route = '/a'}`:                             "expected a method and a path",
		`http.b = {url = 'http://b.example', tools.a.route = 'GET /a'}`:                         "not in read_only",
		`http.b = {url = 'http://b.example', tools = {a.route = 'PUT /a', b.route = 'PUT /a'}}`: "conflicts with",
		`kubernetes.prod.api_server = 'bob'`:                                                    "api_server is",
	} {
		config := BuildDefaultConfig(directory)
		require.NoError(t, tomlfile.Decode("gateway.toml", []byte(valid+addition), &config))
		_, err := New(config, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, expectedText)
	}
}
