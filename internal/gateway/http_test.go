package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestUpstreamGetsExactlyWhatWasDecided(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Set-Cookie", "session=1")
		response.Header().Set("Location", "/base/files/elsewhere")
		response.WriteHeader(http.StatusTemporaryRedirect)
		for _, name := range []string{"X-Upstream-Key", "Authorization", "X-Http-Method-Override", "Idempotency-Key"} {
			fmt.Fprint(response, request.Header[name])
		}
	}
	received := f.startInstance().requireStatus(statusForwarded, "PUT /files/approved/a%3Fb?z=1&a=%26 \ufeff{\"b\": 1.0,\r\n\"a\": \"\\u003c\"}",
		"X-Http-Method-Override: DELETE", "X-Upstream-Key: forged", "Idempotency-Key: 1")
	requireEqual(t, received.body, "[only-the-gateway-has-this][][][]")
	requireEqual(t, received.header.Get("Set-Cookie"), "")
	change := f.requireCounts(1, 1)[0].GetProposal().GetChange()
	requireEqual(t, f.listForwarded()[0], `PUT /base/files/approved/a%3Fb?a=%26&z=1 {"a":"<","b":1}`)
	requireEqual(t, change.GetResource(), f.prefix+"/approved/a?b")
	requireEqual(t, gjson.Get(change.GetContent(), "arguments").Raw, `{"body":{"a":"<","b":1},"path":{"name":"approved/a?b"},"query":{"a":"&","z":"1"}}`)
}

func TestLargeArgumentsBecomeEvidence(t *testing.T) {
	f := newFixture(t)
	text := strings.Repeat("a line of text. ", 20_000)
	f.startInstance().requireStatus(statusForwarded, `PUT /files/approved "`+text+`"`)
	decision := f.requireCounts(1, 1)[0]
	requireEqual(t, gjson.GetBytes(require.Value(f.admin.GetItem(t.Context(), decision, "call-arguments.json")), "body").Str, text)
	requireEqual(t, gjson.Get(decision.GetProposal().GetChange().GetContent(), "abbreviated_arguments.path.name").Str, "approved")
	requireEqual(t, gjson.Get(decision.GetProposal().GetChange().GetContent(), "arguments").Exists(), false)
}

func TestInvalidRequestsReachNeitherTheLogNorTheUpstream(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	for _, test := range []struct {
		call, token  string
		expected     status
		expectedText string
	}{
		{approvedCall, "", statusUnauthenticated, "Bearer TOKEN"},
		{approvedCall, "token-of-nobody-at-all", statusUnauthenticated, "neither a configured token"},
		{approvedCall, bobToken, statusDenied, "outside the scope"},
		{"GET /files/a", bobToken, statusDenied, "outside the scope"},
		{"DELETE /files/approved", annToken, statusDenied, "has a route"},
		{"PUT /files/approved/%2e%2e/other", annToken, statusInvalid, "segment"},
		{"PUT /files/approved%2fa", annToken, statusInvalid, "encoded slash"},
		{"PUT /files/approved/..;/other", annToken, statusInvalid, "semicolon"},
		{"PUT /files/approved%ff", annToken, statusInvalid, "UTF-8"},
		{"PUT /files/approved?a=1&a=2", annToken, statusInvalid, "has 2 values"},
		{`PUT /files/approved {"a":1,"a":2}`, annToken, statusInvalid, "duplicate"},
		{`PUT /files/approved {"host":1,"hoſt":2}`, annToken, statusInvalid, "differ only in case"},
		{`PUT /files/approved {"id":9007199254740993}`, annToken, statusInvalid, "write it as a string"},
		{`PUT /files/approved text=a`, annToken, statusInvalid, "not valid JSON"},
		{`PUT /files/approved ` + strings.Repeat("[", 30) + strings.Repeat("]", 30), annToken, statusInvalid, "nested"},
		{`PUT /files/approved ` + strings.Repeat("1", maxRequestBytes+1), annToken, statusInvalid, "exceeds the limit"},
		{`PUT /files/approved {"text":"ghp_` + `u8jzPde0IgxLd6GncfBAepfJBd0Kh8oOOL8d"}`, annToken, statusInvalid, "secrets must not enter the log"},
	} {
		requireText(t, gateway.requireStatus(test.expected, test.call, "Authorization: Bearer "+test.token).body, test.expectedText)
	}
	f.requireCounts(0, 0)
}

func TestLoopingCallerThrottlesNoOther(t *testing.T) {
	f := newFixture(t)
	unblocked := make(chan struct{})
	f.onUpstreamRequest = func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			<-unblocked
		}
	}
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) { config.Limits = Limits{CallsPerSecond: 0.001, ConcurrentCalls: 2} })
	var reads sync.WaitGroup
	for range 2 {
		reads.Go(func() { require.Value(gateway.sendRequest(t.Context(), "GET /files/a")) })
	}
	f.waitUntil(func() bool { return len(f.listForwarded()) == 2 })
	throttled := require.Value(gateway.sendRequest(t.Context(), approvedCall))
	other := require.Value(gateway.sendRequest(t.Context(), "PUT /files/approved-bob", "Authorization: Bearer "+bobToken))
	close(unblocked)
	reads.Wait()
	requireText(t, throttled.body, "concurrent_calls")
	requireEqual(t, other.status, statusForwarded)
	f.waitUntil(func() bool {
		return strings.Contains(gateway.requireStatus(statusThrottled, approvedCall).body, "calls per second")
	})
}

func TestRouteWithATrailingSlashMatchesOnlyItsPath(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		config.HTTP["api"].Tools["create"] = ToolConfig{Route: "POST /items/", Resource: `"` + f.prefix + `/approved"`}
	})
	gateway.requireStatus(statusDenied, "POST /items/7/purge")
	gateway.requireStatus(statusForwarded, "POST /items/")
	f.requireCounts(1, 1)
	requireEqual(t, f.listForwarded()[0], "POST /base/items/ ")
}

func TestErrorOmitsThePathOfTheServerURL(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	body := f.startInstance().requireStatus(statusUnknown, approvedCall).body
	requireText(t, body, f.upstream.URL+"/files/")
	requireEqual(t, strings.Contains(body, "/base"), false)
}

func TestConditionalWriteIsRefused(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	for _, name := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since"} {
		gateway.requireStatus(statusForwarded, "GET /files/a", name+": *")
		requireText(t, gateway.requireStatus(statusInvalid, approvedCall, name+": *").body, name)
	}
	f.requireCounts(0, 3)
}
