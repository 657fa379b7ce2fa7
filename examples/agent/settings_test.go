package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestLargeIntegerParametersAreSentExactly(t *testing.T) {
	const parameters = `{"temperature": 0, "max_tokens": 9, "seed": 9007199254740993, "options": {"seeds": [-18446744073709551615]}}`
	var body string
	api := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body = string(require.Value(io.ReadAll(request.Body)))
		_, _ = response.Write([]byte(formatCompletion(endorsement, "stop", 100_000)))
	}))
	defer api.Close()
	settings := require.Value(parseRequestSettings(parameters, 128_000))
	require.Value(require.Value(newModelJudge(api.URL, "m", "", settings)).Judge(t.Context(), buildCase(t, "note")))
	for _, expected := range []string{`"seed":9007199254740993`, `"seeds":[-18446744073709551615]`} {
		if !strings.Contains(body, expected) {
			t.Errorf("the request lacks %s", expected)
		}
	}
	rounded := require.Value(parseRequestSettings(strings.Replace(parameters, "993", "992", 1), 128_000))
	if rounded.parametersDigest == settings.parametersDigest {
		t.Error("the seeds 2^53 and 2^53+1 give the same judge version")
	}
}
