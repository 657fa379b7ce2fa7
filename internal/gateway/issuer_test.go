package gateway

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestTokensOfAnIssuer(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	key, otherKey := require.Value(rsa.GenerateKey(rand.Reader, 2048)), require.Value(rsa.GenerateKey(rand.Reader, 2048))
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: oidc.RS256}}}
	var isUp atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isUp.Load() {
			provider.ServeHTTP(response, request)
		}
	}))
	defer server.Close()
	provider.SetIssuer(server.URL)
	a := require.Value(newAuthenticator(&Config{Issuers: map[string]IssuerConfig{
		"ci": {URL: server.URL, Audience: "declog", Scope: `claims.team == "guests" ? [] : ["bucket/" + claims.team + "/*"]`},
	}}))
	signToken := func(key *rsa.PrivateKey, expiresAt time.Time, old, replacement string) string {
		claims := fmt.Sprintf(`{"iss":%q,"aud":"declog","sub":"job-1","team":"web","exp":%d}`, server.URL, expiresAt.Unix())
		return oidctest.SignIDToken(key, "1", oidc.RS256, strings.Replace(claims, old, replacement, 1))
	}
	authenticateToken := func(token string) (caller, error) {
		return a.authenticateRequest(t.Context(), &http.Request{Header: http.Header{"Authorization": {"bearer " + token}}})
	}
	later := time.Now().Add(time.Hour)
	valid := signToken(key, later, "", "")
	_, err := authenticateToken(valid)
	require.ErrorContains(t, err, "unavailable: OIDC discovery")
	isUp.Store(true)
	requireEqual(t, fmt.Sprint(require.Value(authenticateToken(valid))), "{ci:job-1 [bucket/web/*] []}")

	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(valid, ".")[1] + "."
	for token, expectedText := range map[string]string{
		unsigned:                           "unauthenticated: the bearer token is neither",
		signToken(otherKey, later, "", ""): "unauthenticated: failed to verify signature",
		signToken(key, time.Now().Add(-time.Second), "", ""): "unauthenticated: oidc: token is expired",
		signToken(key, later, `"exp"`, `"other"`):            "unauthenticated: oidc: token is expired",
		signToken(key, later, `"declog"`, `"vault"`):         "unauthenticated: oidc: expected audience",
		signToken(key, later, `","aud`, `/other","aud`):      "is not configured",
		signToken(key, later, `"web"`, `"guests"`):           "denied: the claims of subject",
		signToken(key, later, `"team"`, `"other"`):           "no such key: team",
	} {
		_, err := authenticateToken(token)
		require.ErrorContains(t, err, expectedText)
	}

	expiresAt := time.Now().Add(2 * time.Second)
	expiring := signToken(key, expiresAt, "", "")
	_, _ = authenticateToken(expiring) // It fills the cache, unless the machine is too busy.
	time.Sleep(time.Until(expiresAt))
	_, err = authenticateToken(expiring)
	require.ErrorContains(t, err, "token is expired")
}

func TestWithdrawnKeyExpiresWithItsKeySet(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	keys := []*rsa.PrivateKey{require.Value(rsa.GenerateKey(rand.Reader, 2048)), require.Value(rsa.GenerateKey(rand.Reader, 2048))}
	var provider atomic.Pointer[oidctest.Server]
	var isKeySetDown atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if response.Header().Set("Cache-Control", "public, max-age=1"); isKeySetDown.Load() && request.URL.Path == "/keys" {
			response.WriteHeader(http.StatusServiceUnavailable)
		} else {
			provider.Load().ServeHTTP(response, request)
		}
	}))
	defer server.Close()
	publishKeys := func(published ...*rsa.PrivateKey) {
		next := &oidctest.Server{}
		for _, key := range published {
			next.PublicKeys = append(next.PublicKeys, oidctest.PublicKey{PublicKey: key.Public(), Algorithm: oidc.RS256})
		}
		next.SetIssuer(server.URL)
		provider.Store(next)
	}
	a := require.Value(newAuthenticator(&Config{Issuers: map[string]IssuerConfig{"ci": {URL: server.URL, Audience: "declog", Scope: `["*"]`}}}))
	claims := fmt.Sprintf(`{"iss":%q,"aud":"declog","sub":"job-1","exp":%d}`, server.URL, time.Now().Add(time.Hour).Unix())
	authenticateKey := func(key *rsa.PrivateKey) error {
		_, err := a.authenticateRequest(t.Context(), &http.Request{Header: http.Header{"Authorization": {"Bearer " + oidctest.SignIDToken(key, "", oidc.RS256, claims)}}})
		return err
	}
	publishKeys(keys[0])
	require.NoError(t, authenticateKey(keys[0]))
	publishKeys(keys...)
	isKeySetDown.Store(true)
	require.ErrorContains(t, authenticateKey(keys[1]), "unavailable")
	isKeySetDown.Store(false)
	require.NoError(t, authenticateKey(keys[1]))
	publishKeys(keys[1])
	time.Sleep(5 * time.Second)
	require.ErrorContains(t, authenticateKey(keys[0]), "unauthenticated: failed to verify signature")
	require.NoError(t, authenticateKey(keys[1]))
}

func TestIssuerTokenReachesOnlyTheIssuer(t *testing.T) {
	t.Parallel()
	var otherHeader atomic.Value
	other := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		otherHeader.Store(request.Header.Get("Authorization"))
		fmt.Fprint(response, `{"keys":[]}`)
	}))
	defer other.Close()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer "+annToken {
			response.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprintf(response, `{"issuer":"http://%s","jwks_uri":%q}`, request.Host, other.URL)
	}))
	defer server.Close()
	config, table := &Config{Directory: t.TempDir()}, IssuerConfig{URL: server.URL, Audience: "declog", Scope: `["*"]`}
	writeTokenFiles(t, config.Directory)
	_, err := require.Value(newIssuer(config, "prod", table)).fetchKeys()
	require.ErrorContains(t, err, "403")
	table.TokenFile = "ann.token"
	require.Value(require.Value(newIssuer(config, "prod", table)).fetchKeys())
	requireEqual(t, otherHeader.Load(), any(""))
}
