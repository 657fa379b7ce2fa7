package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	minStaticTokenLength = 16
	cachedTokenCount     = 16384
	tokenCacheTime       = time.Minute
)

// caller is an authenticated identity.
type caller struct {
	// name is ISSUER:SUBJECT, CLUSTER/USERNAME or the name of a static token. A table's name has no ':' or '/', so these cannot collide.
	name string
	// scope has the resources that the caller may name: each a name, or a prefix followed by "*".
	scope []string
	// gatewayScope is that of the gateway's client. It is empty if that has no limit.
	gatewayScope []string
}

func (c caller) checkScope(resource string) error {
	matchesResource := func(pattern string) bool { return genesis.MatchResource(pattern, resource) }
	if !slices.ContainsFunc(c.scope, matchesResource) {
		return newAnswer(statusDenied, "resource %q is outside the scope %q of caller %q", resource, c.scope, c.name)
	} else if len(c.gatewayScope) > 0 && !slices.ContainsFunc(c.gatewayScope, matchesResource) {
		return newAnswer(statusDenied, "resource %q is outside the scope %q of the gateway's client", resource, c.gatewayScope)
	}
	return nil
}

type tokenDigest [sha256.Size]byte

type verifiedToken struct {
	caller    caller
	expiresAt time.Time
}

// authenticator turns bearer tokens into callers.
type authenticator struct {
	staticTokens map[tokenDigest]caller
	issuersByURL map[string]*issuer
	verified     *lru.Cache[tokenDigest, verifiedToken]
}

func newAuthenticator(config *Config) (*authenticator, error) {
	a := &authenticator{staticTokens: map[tokenDigest]caller{}, issuersByURL: map[string]*issuer{}, verified: newCache[tokenDigest, verifiedToken](cachedTokenCount)}
	addToken := func(name string, table TokenConfig) error {
		if table.File == "" || len(table.Scope) == 0 {
			return errors.New("file and scope are required")
		}
		token, err := readToken(config.ResolvePath(table.File))
		if err != nil {
			return err
		} else if len(token) < minStaticTokenLength {
			return fmt.Errorf("the token in %s has %d characters, expected at least %d", table.File, len(token), minStaticTokenLength)
		}
		digest := sha256.Sum256([]byte(token))
		if other, isDuplicate := a.staticTokens[digest]; isDuplicate {
			return fmt.Errorf("[tokens.%s] has the same token", other.name)
		}
		a.staticTokens[digest] = caller{name: name, scope: table.Scope}
		return nil
	}
	addIssuer := func(name string, table IssuerConfig) (err error) {
		if other := a.issuersByURL[table.URL]; other != nil {
			return fmt.Errorf("[issuers.%s] has the same url", other.name)
		}
		a.issuersByURL[table.URL], err = newIssuer(config, name, table)
		return err
	}
	return a, cmp.Or(visitTables("tokens", config.Tokens, addToken), visitTables("issuers", config.Issuers, addIssuer))
}

func readToken(path string) (string, error) {
	content, err := textfile.ReadFile(path, textfile.MaxSettingsBytes)
	return strings.TrimSpace(string(content)), err
}

func (a *authenticator) authenticateRequest(ctx context.Context, request *http.Request) (caller, error) {
	fields := strings.Fields(request.Header.Get("Authorization"))
	if len(fields) != 2 || !strings.EqualFold(fields[0], "Bearer") {
		return caller{}, newAnswer(statusUnauthenticated, `expected the header "Authorization: Bearer TOKEN"`)
	}
	digest := sha256.Sum256([]byte(fields[1]))
	if static, isFound := a.staticTokens[digest]; isFound {
		return static, nil
	}
	if cached, isFound := a.verified.Get(digest); isFound && measureAge(cached.expiresAt) < 0 {
		return cached.caller, nil
	}
	issuerURL, err := parseUnverifiedIssuer(fields[1])
	if err != nil {
		return caller{}, newAnswer(statusUnauthenticated, "the bearer token is neither a configured token nor a JWT with an asymmetric signature")
	}
	issuer := a.issuersByURL[issuerURL]
	if issuer == nil {
		return caller{}, newAnswer(statusUnauthenticated, "the token's issuer %.200q is not configured", issuerURL)
	}
	verified, err := issuer.verifyToken(ctx, fields[1])
	if err != nil {
		return caller{}, err
	}
	verified.expiresAt = time.Now().Add(min(-measureAge(verified.expiresAt), tokenCacheTime))
	a.verified.Add(digest, verified)
	return verified.caller, nil
}

func newCache[K comparable, V any](size int) *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](size) // It fails only if size is not positive.
	return cache
}
