package gateway

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	admissionv1 "k8s.io/api/admission/v1"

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

func mapObjects(operation admissionv1.Operation, current, requested string) *call {
	request := &admissionv1.AdmissionRequest{Operation: operation, Name: "a"}
	request.Resource.Resource, request.OldObject.Raw, request.Object.Raw = "objects", []byte(current), []byte(requested)
	return require.Value(mapAdmissionRequest("prod", caller{name: "ann", scope: []string{"*"}}, request, noStep))
}

func TestOnlyARepeatedDeletionNeedsNoDecision(t *testing.T) {
	for metadata, needsDecision := range map[string]bool{
		`{"deletionGracePeriodSeconds":0}`:                                             true,
		`{"deletionGracePeriodSeconds":30,"deletionTimestamp":"2027-01-01T00:00:00Z"}`: true,
		`{"deletionGracePeriodSeconds":0,"deletionTimestamp":"2027-01-01T00:00:00Z"}`:  false,
	} {
		requireEqual(t, mapObjects(admissionv1.Delete, `{"metadata":`+metadata+"}", "") != nil, needsDecision)
	}
}

func TestCreationOfATerminatingObjectIsDenied(t *testing.T) {
	request := &admissionv1.AdmissionRequest{Operation: admissionv1.Create, Name: "a"}
	request.Resource.Resource, request.Object.Raw = "objects", []byte(`{"metadata":{"deletionTimestamp":"2027-01-01T00:00:00Z"}}`)
	_, err := mapAdmissionRequest("prod", caller{name: "ann", scope: []string{"*"}}, request, noStep)
	require.ErrorContains(t, err, "deletionTimestamp is set in a new object")
}

func TestAbbreviatedObjectHasAnotherMemberName(t *testing.T) {
	content := mapObjects(admissionv1.Create, "", `{"spec":{"ingress":[`+strings.Repeat("{},", 6000)+"{}]}}").change.GetContent()
	requireEqual(t, gjson.Get(content, "object").Exists(), false)
	requireEqual(t, gjson.Get(content, "abbreviated_object.spec.sha256").Exists(), true)
}

func TestMappingIteratesInKeyOrder(t *testing.T) {
	input := require.Value(parseArguments([]byte(`{"set":{"d":1,"b":2,"e":3,"a":4,"c":5},"list":["d","b"],"none":{}}`)))
	for source, expected := range map[string]string{
		`arguments.set.map(name, name)`: "abcde", `arguments.set.filter(name, name != "a")`: "bcde", `arguments.set.map(name, name != "e", name)`: "abcd",
		`{"c": 1, "a": 2, "b": 3}.map(name, name)`: "abc", `arguments.map(name, name)`: "listnoneset", `arguments.list.map(name, name)`: "db", `arguments.none.map(name, name) + ["a"]`: "a",
	} {
		tool := require.Value(compileTools("http", "api", ServerConfig{Tools: map[string]ToolConfig{"run": {Resource: "(" + source + ").join()"}}}))["run"]
		for range 32 {
			requireEqual(t, require.Value(tool.mapCall(caller{scope: []string{"*"}}, input)).change.GetResource(), expected)
		}
	}
}
