package remote

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func startJSONAgent(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return require.Value(NewClient(server.URL, "", nil))
}

func TestJSONRequestHasTheDocumentedForm(t *testing.T) {
	requests := make(chan string, 1)
	agent := startJSONAgent(t, func(writer http.ResponseWriter, request *http.Request) {
		requests <- request.Method + " " + request.URL.Path + " " + string(require.Value(io.ReadAll(request.Body)))
		_, _ = io.WriteString(writer, `{"verdict": "reject", "item": 2, "location": "L99"}`)
	})
	c := probe.NewCase("v1", 2000).WithBundle(require.Value(bundle.New([]bundle.Item{
		{Name: "a", Kind: "probe", Content: []byte("\ufeff\"x\"\n"), Attestation: &pb.Attestation{Attestor: "ci", IssuedAtMs: 1000, Signature: make([]byte, 64)}},
		{Name: "b", Kind: "log", Content: []byte{0xff}}, {Name: "c", Kind: "log"},
	})))
	judgment, err := judge.JudgeCase(t.Context(), c, agent.Judge)
	require.NoError(t, err)
	if citations := judgment.Vote.GetCitations(); len(citations) != 1 || citations[0].GetItem() != 2 || citations[0].GetLocation() != "" {
		t.Errorf("the vote is {%v}, expected a rejection that cites all of item 2", judgment.Vote)
	}
	const expected = `POST /judge {"policy":{"domain":"probe","description":"A health check of the judge, which changes nothing. Any verdict passes it.",` +
		`"met_obligations":["The item says that this is a probe."]},"case":{"action":"declog.probe","resource":"probe","content":{},"time":"1970-01-01T00:00:02Z","items":[` +
		`{"item":1,"name":"a","kind":"probe","attestor":"ci","attested_at":"1970-01-01T00:00:01Z","text":"\"x\"\n"},` +
		`{"item":2,"name":"b","kind":"log","base64":"/w=="},{"item":3,"name":"c","kind":"log","text":""}]}}`
	if actual := <-requests; actual != expected {
		t.Errorf("the request is %s, expected %s", actual, expected)
	}
}

func TestMalformedJSONResponseIsNotRepeated(t *testing.T) {
	for body, expected := range map[string]string{
		`{"verdict": "reject", "verdict": "endorse"}`: "duplicate", `{"verdict": "approve"}`: `"approve", expected endorse`, `{"verdict": "reject", "item": -1}`: "/item",
		"": "decode the agent's response", strings.Repeat(" ", maxResponseBytes+1): "exceeds the limit",
	} {
		agent := startJSONAgent(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) })
		_, err := agent.Judge(t.Context(), probe.NewCase("v1", 1))
		if require.ErrorContains(t, err, expected); errors.Is(err, ErrUnavailable) {
			t.Errorf("the error %v is transient, which would allow a second draw", err)
		}
	}
}

func TestJSONAddressMustBeLocal(t *testing.T) {
	for _, address := range []string{"http://192.0.2.1:80", "http://localhost:80", "http://127.0.0.1", "http://127.0.0.1:80/judge", "https://127.0.0.1:80", "http+unix:"} {
		require.ErrorContains(t, Config{JudgeVersion: "v1", Address: address}.Validate(), "with a loopback IP address")
	}
	require.ErrorContains(t, Config{JudgeVersion: "v1", Address: "http://[::1]:80", PublicKey: "key"}.Validate(), "takes no public key")
	config := Config{Address: "http+unix:agent.sock"}
	if config.ResolvePath("/etc/declog"); config.Address != "http+unix:/etc/declog/agent.sock" {
		t.Errorf("the address is %q, expected a path in /etc/declog", config.Address)
	}
}
