package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"cel.dev/cel-go/cel"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

const (
	issuerTimeout = 5 * time.Second
	// The keys are fetched again for each token with a bad signature, so forged tokens could otherwise flood the issuer.
	issuerRequestsPerSecond, issuerRequestBurst = 1, 8
)

var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.ES256, jose.ES384, jose.ES512, jose.PS256, jose.PS384, jose.PS512, jose.EdDSA,
}

// issuer verifies the tokens of one OIDC issuer. Discovery waits for the first token, so an issuer that is down blocks only its own callers.
type issuer struct {
	name       string
	config     IssuerConfig
	subject    *expression[string]
	scope      *expression[[]string]
	httpClient *http.Client
	discovery  singleflight.Group
	keys       atomic.Pointer[issuerKeys]
}

func newIssuer(config *Config, name string, table IssuerConfig) (*issuer, error) {
	if table.Audience == "" || table.Scope == "" {
		return nil, errors.New("url, audience and scope are required")
	}
	parsed, err := parseServerURL(table.URL)
	if err != nil {
		return nil, err
	} else if parsed.Scheme != "https" && !isLoopback(parsed.Hostname()) {
		return nil, fmt.Errorf("url is %q, expected https", table.URL)
	}
	claims := cel.Variable("claims", cel.MapType(cel.StringType, cel.DynType))
	subject, subjectErr := compileExpression[string]("subject", cmp.Or(table.Subject, "claims.sub"), cel.StringType, claims)
	scope, scopeErr := compileExpression[[]string]("scope", table.Scope, cel.ListType(cel.StringType), claims)
	transport, err := newTransport(config.ResolvePath(table.CAFile))
	if err := cmp.Or(subjectErr, scopeErr, err); err != nil {
		return nil, err
	}
	tokenPath := config.ResolvePath(table.TokenFile)
	if tokenPath != "" {
		if _, err := readToken(tokenPath); err != nil {
			return nil, fmt.Errorf("token_file: %w", err)
		}
	}
	limiter := rate.NewLimiter(issuerRequestsPerSecond, issuerRequestBurst)
	sendRequest := func(request *http.Request) (*http.Response, error) {
		if err := limiter.Wait(request.Context()); err != nil {
			return nil, err
		}
		// An API server names its key set by its own address. Only a private CA shows that another address is the same server.
		if target := request.URL; tokenPath != "" && (target.Scheme == parsed.Scheme && target.Host == parsed.Host || target.Scheme == "https" && table.CAFile != "") {
			token, err := readToken(tokenPath) // The file is read each time, so that its token can be rotated.
			if err != nil {
				return nil, fmt.Errorf("token_file: %w", err)
			}
			request = request.Clone(request.Context())
			request.Header.Set("Authorization", "Bearer "+token)
		}
		return transport.RoundTrip(request)
	}
	httpClient := &http.Client{Transport: roundTripperFunc(sendRequest), Timeout: issuerTimeout}
	return &issuer{name: name, config: table, subject: subject, scope: scope, httpClient: httpClient}, nil
}

// parseUnverifiedIssuer only selects the issuer whose keys must verify token.
func parseUnverifiedIssuer(token string) (string, error) {
	parsed, err := jwt.ParseSigned(token, signatureAlgorithms)
	if err != nil {
		return "", err
	}
	var claims struct {
		Issuer string `json:"iss"`
	}
	err = parsed.UnsafeClaimsWithoutVerification(&claims)
	return claims.Issuer, err
}

func (i *issuer) verifyToken(ctx context.Context, encoded string) (verifiedToken, error) {
	keys, err := i.loadKeys(ctx, nil)
	if err == nil {
		if _, signatureErr := keys.keySet.VerifySignature(ctx, encoded); signatureErr != nil { // The issuer may have a new key.
			keys, err = i.loadKeys(ctx, keys)
		}
	}
	if err != nil {
		return verifiedToken{}, newAnswer(statusUnavailable, "OIDC discovery of issuer %q failed: %.300v", i.name, err)
	}
	var claims map[string]any
	token, err := keys.verifier.Verify(ctx, encoded)
	if err == nil {
		err = token.Claims(&claims)
	}
	if err != nil {
		return verifiedToken{}, newAnswer(statusUnauthenticated, "%.300v", err)
	}
	variables := map[string]any{"claims": claims}
	subject, subjectErr := i.subject.computeValue(variables)
	scope, scopeErr := i.scope.computeValue(variables)
	if err := cmp.Or(subjectErr, scopeErr); err != nil {
		return verifiedToken{}, newAnswer(statusDenied, "the token's claims select no scope: %v", err)
	} else if subject == "" || len(scope) == 0 {
		return verifiedToken{}, newAnswer(statusDenied, "the claims of subject %q select no scope", subject)
	}
	return verifiedToken{caller: caller{name: i.name + ":" + subject, scope: scope}, expiresAt: slices.MinFunc([]time.Time{token.Expiry, keys.expiresAt}, time.Time.Compare)}, nil
}
