package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// minKeySetAge keeps the requests for a key set that forbids caching within issuerRequestsPerSecond.
	minKeySetAge, maxKeySetAge = 5 * time.Second, 5 * time.Minute
	maxKeySetBytes             = 1 << 20
)

var maxAgePattern = regexp.MustCompile(`(?i)\b(?:max-age="?(\d+)|no-cache|no-store)`)

// issuerKeys is an issuer's key set at one time. oidc.RemoteKeySet would keep a withdrawn key for as long as it verifies tokens.
type issuerKeys struct {
	keySet    *oidc.StaticKeySet
	verifier  *oidc.IDTokenVerifier
	expiresAt time.Time
}

// loadKeys returns unexpired keys. If outdated is not nil, it is known to lack a key, and is not returned.
func (i *issuer) loadKeys(ctx context.Context, outdated *issuerKeys) (*issuerKeys, error) {
	if keys := i.keys.Load(); keys != nil && keys != outdated && measureAge(keys.expiresAt) < 0 {
		return keys, nil
	}
	fetched := i.discovery.DoChan("", func() (any, error) {
		keys, err := i.fetchKeys()
		if err == nil {
			i.keys.Store(keys)
		}
		return keys, err
	})
	select {
	case result := <-fetched:
		return result.Val.(*issuerKeys), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fetchKeys repeats the discovery, because the key set can move.
func (i *issuer) fetchKeys() (*issuerKeys, error) {
	provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), i.httpClient), i.config.URL)
	if err != nil {
		return nil, err
	}
	var metadata struct {
		KeySetURL  string   `json:"jwks_uri"`
		Algorithms []string `json:"id_token_signing_alg_values_supported"`
	}
	if err := provider.Claims(&metadata); err != nil {
		return nil, err
	}
	requestedAt := time.Now()
	response, err := i.httpClient.Get(metadata.KeySetURL)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var document struct {
		Keys []jsontext.Value `json:"keys"`
	}
	err = json.UnmarshalRead(http.MaxBytesReader(nil, response.Body, maxKeySetBytes), &document)
	if response.StatusCode != http.StatusOK || err != nil || document.Keys == nil {
		return nil, fmt.Errorf("jwks_uri returned the status %d and no key set", response.StatusCode)
	}
	keys := &issuerKeys{keySet: &oidc.StaticKeySet{}, expiresAt: requestedAt.Add(getKeySetAge(response.Header))}
	for _, encoded := range document.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && cmp.Or(key.Use, "sig") == "sig" { // RFC 7517, section 5: other keys are ignored.
			keys.keySet.PublicKeys = append(keys.keySet.PublicKeys, key.Key)
		}
	}
	algorithms := slices.DeleteFunc(metadata.Algorithms, func(name string) bool { return !slices.Contains(signatureAlgorithms, jose.SignatureAlgorithm(name)) })
	keys.verifier = oidc.NewVerifier(i.config.URL, keys.keySet, &oidc.Config{ClientID: i.config.Audience, SupportedSigningAlgs: algorithms})
	return keys, nil
}

// getKeySetAge returns the time for which the response with header is used.
func getKeySetAge(header http.Header) time.Duration {
	age := maxKeySetAge
	cachedSeconds, _ := strconv.ParseUint(header.Get("Age"), 10, 31) // A malformed value counts as 0.
	for _, directives := range header.Values("Cache-Control") {
		for _, match := range maxAgePattern.FindAllStringSubmatch(directives, -1) {
			seconds, _ := strconv.ParseUint(match[1], 10, 31) // It is 0 without a number, and the maximum after an overflow.
			age = min(age, time.Duration(int64(seconds)-int64(cachedSeconds))*time.Second)
		}
	}
	return max(age, minKeySetAge)
}
