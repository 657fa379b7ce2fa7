package source

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// Endpoint locates an HTTP server and the credentials for it.
type Endpoint struct {
	URL string `toml:"url"`
	// CAFile replaces the system's certificate authorities.
	CAFile string `toml:"ca_file,omitempty"`
	// TokenFile holds a bearer token. It is read for each request, so that the token can be rotated.
	TokenFile string `toml:"token_file,omitempty"`
}

// pingTimeout detects a dropped HTTP/2 connection, which all later requests would otherwise use.
const pingTimeout = 10 * time.Second

// originPattern matches a URL whose scheme and host have no placeholder.
var originPattern = regexp.MustCompile(`^https?://[^/?#{}]+([/?]|$)`)

// statusError is a response whose status is not 200.
type statusError struct {
	code int
	body []byte
}

func (e *statusError) Error() string {
	return fmt.Sprintf("the response has status %d (%s), expected 200", e.code, http.StatusText(e.code))
}

type endpointClient struct {
	transport *http.Transport
	tokenPath string
}

func openEndpoint(parent Config, endpoint Endpoint) (*endpointClient, error) {
	if _, err := url.Parse(placeholderPattern.ReplaceAllString(endpoint.URL, "x")); err != nil || !originPattern.MatchString(endpoint.URL) {
		return nil, errors.New("url must be a valid URL that begins with http://HOST or https://HOST, without a placeholder in HOST")
	}
	transport, err := newTransport(parent.ResolvePath(endpoint.CAFile))
	if err != nil {
		return nil, err
	}
	client := &endpointClient{transport: transport, tokenPath: parent.ResolvePath(endpoint.TokenFile)}
	return client, client.addToken(http.Header{})
}

func newTransport(caPath string) (*http.Transport, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	if caPath == "" {
		return transport, nil
	}
	certificates, err := readTextFile(caPath)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("ca_file %s has no PEM certificate", caPath)
	}
	return transport, nil
}

func readTextFile(path string) ([]byte, error) {
	content, err := textfile.ReadFile(path, textfile.MaxSettingsBytes)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(textfile.NewReader(bytes.NewReader(content)))
}

func (c *endpointClient) addToken(header http.Header) error {
	if c.tokenPath == "" {
		return nil
	}
	token, err := readTextFile(c.tokenPath)
	if err != nil {
		return fmt.Errorf("token_file: %w", err)
	}
	header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	return nil
}

// sendRequest follows no redirect. Its errors omit the URL, which may have credentials.
func (c *endpointClient) sendRequest(ctx context.Context, method, target string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, errors.New("the request's URL is invalid")
	}
	request.Header.Set("Accept", "application/json")
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if err := c.addToken(request.Header); err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readResponse(response)
}

func readResponse(response *http.Response) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
	switch {
	case response.StatusCode != http.StatusOK:
		return nil, &statusError{response.StatusCode, content}
	case len(content) > maxResponseBytes:
		return nil, errResponseTooLarge
	}
	return content, err
}
