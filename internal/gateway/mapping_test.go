package gateway

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestChangeBindsEveryArgument(t *testing.T) {
	padding := strings.Repeat("a", 20_000)
	tools := require.Value(compileTools("mcp", "storage", ServerConfig{Tools: map[string]ToolConfig{
		"write":  {},
		"delete": {Action: "data.delete", Resource: `"bucket/" + arguments.name`, Content: `{"reason": "retention"}`},
		"purge":  {Action: "data.delete", Resource: `"bucket/" + arguments.name`, Content: `{"reason": "retention"}`},
	}}))
	isSeen := map[string]bool{}
	for _, tool := range tools {
		for _, name := range []string{"ann", "bob"} {
			for _, encoded := range []string{`{"name":"a"}`, `{"force":true,"name":"a"}`, `{"name":"a","text":"` + padding + `1"}`, `{"name":"a","text":"` + padding + `2"}`} {
				mapped := require.Value(tool.mapCall(caller{name: name, scope: []string{"*"}}, require.Value(parseArguments([]byte(encoded)))))
				if isSeen[mapped.change.GetContent()] {
					t.Errorf("another call has the content %s", mapped.change.GetContent())
				}
				isSeen[mapped.change.GetContent()] = true
				requireText(t, mapped.change.GetContent()+string(mapped.omittedArguments), encoded)
			}
		}
	}
}

func TestMappingRefusesArgumentsThatLeaveTheScope(t *testing.T) {
	tool := require.Value(compileTools("mcp", "files", ServerConfig{Tools: map[string]ToolConfig{"write": {Resource: `"file" + arguments.path`}}}))["write"]
	for encoded, expectedText := range map[string]string{
		`{"path":"/tmp/../etc/passwd"}`: "segment",
		`{"path":"/tmp//held"}`:         "segment",
		`{"path":"/tmp/..\\etc"}`:       "backslash",
		`{"path":"/tmp/a\u0000"}`:       "control character",
		`{"path":"/etc/passwd"}`:        "outside the scope",
		`{"Path":"/tmp/a"}`:             "no such key: path",
		`{"path":7}`:                    "no such overload",
	} {
		_, err := tool.mapCall(caller{name: "ann", scope: []string{"file/tmp/*"}}, require.Value(parseArguments([]byte(encoded))))
		require.ErrorContains(t, err, expectedText)
	}
}
