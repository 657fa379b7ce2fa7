package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

type roundTripperFunc func(*http.Request) (*http.Response, error)

func (f roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newTransport trusts the certificates in caPath, or those of the system if that is empty.
func newTransport(caPath string) (*http.Transport, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true // A connection that is dropped silently then fails only one request.
	if caPath == "" {
		return transport, nil
	}
	certificates, err := textfile.ReadFile(caPath, textfile.MaxSettingsBytes)
	if err != nil {
		return nil, err
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("ca_file %s has no PEM certificate", caPath)
	}
	return transport, nil
}

// upstreamClient takes URLs that begin with origin, and inserts the path of the server's URL. That path can be a credential,
// and errors, which reach the caller, quote the request's URL.
type upstreamClient struct {
	*http.Client
	origin  string
	baseURL *url.URL
}

// newUpstreamClient adds the server's credentials to each request. It follows no redirect, because nobody has decided on its target.
func newUpstreamClient(config *Config, server ServerConfig) (*upstreamClient, error) {
	baseURL, err := parseServerURL(server.URL)
	if err != nil {
		return nil, err
	}
	transport, err := newTransport(config.ResolvePath(server.CAFile))
	if err != nil {
		return nil, err
	}
	headers, err := expandVariables(server.Headers)
	if err != nil {
		return nil, fmt.Errorf("headers: %w", err)
	}
	tokenPath := config.ResolvePath(server.TokenFile)
	if tokenPath != "" {
		if _, err := readToken(tokenPath); err != nil {
			return nil, fmt.Errorf("token_file: %w", err)
		}
	}
	sendRequest := func(request *http.Request) (*http.Response, error) {
		request = request.Clone(request.Context())
		request.URL.Path, request.URL.RawPath = joinPaths(baseURL.Path, request.URL.Path), joinPaths(baseURL.EscapedPath(), request.URL.EscapedPath())
		for name, value := range headers {
			request.Header.Set(name, value)
		}
		if tokenPath != "" { // The file is read each time, so that its token can be rotated.
			token, err := readToken(tokenPath)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", errNotSent, err)
			}
			request.Header.Set("Authorization", "Bearer "+token)
		}
		return sendOnce(transport, request)
	}
	client := &http.Client{Transport: roundTripperFunc(sendRequest), CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &upstreamClient{Client: client, origin: (&url.URL{Scheme: baseURL.Scheme, Host: baseURL.Host}).String(), baseURL: baseURL}, nil
}

// writeCheckKey has the writeCheck of a claimed call.
type writeCheckKey struct{}

// writeCheck must pass between the last handshake of a call and its first byte.
type writeCheck struct {
	// checkLog can add an entry, and ends with checkLocal, which does not block.
	checkLog, checkLocal func() error
}

func checkBeforeWrite(ctx context.Context) error {
	if check, isSet := ctx.Value(writeCheckKey{}).(writeCheck); isSet {
		return check.checkLog()
	}
	return nil
}

// sendOnce writes request to a connection of its own. Transport.RoundTrip would write it again after some failures, also after its execution.
func sendOnce(transport *http.Transport, request *http.Request) (*http.Response, error) {
	target := request.URL
	connection, err := transport.NewClientConn(request.Context(), target.Scheme, net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), defaultPorts[target.Scheme])))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	if err := checkBeforeWrite(request.Context()); err != nil {
		_ = connection.Close()
		return nil, err
	}
	markWritten(request.Context())
	response, err := connection.RoundTrip(request)
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	response.Body = releasingBody{response.Body, func() { _ = connection.Close() }}
	return response, nil
}

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// releasingBody calls release when it is closed.
type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// joinPaths takes a suffix that is empty or begins with a slash.
func joinPaths(base, suffix string) string {
	if suffix == "" {
		return base
	}
	return strings.TrimSuffix(base, "/") + suffix
}

func parseServerURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.User != nil || parsed.RawQuery != "" {
		return nil, errors.New("url must have the form http[s]://HOST[:PORT][/PATH]") // The text may hold a credential.
	}
	return parsed, nil
}

var variablePattern = regexp.MustCompile(`\$\{\w+\}`)

// expandVariables replaces each ${NAME} in the values with that variable of the gateway's environment.
func expandVariables(values map[string]string) (expanded map[string]string, err error) {
	expanded = map[string]string{}
	for key, value := range values {
		expanded[key] = variablePattern.ReplaceAllStringFunc(value, func(reference string) string {
			replacement, isSet := os.LookupEnv(reference[2 : len(reference)-1])
			if !isSet {
				err = fmt.Errorf("%s refers to the environment variable %s, which is not set", key, reference)
			}
			return replacement
		})
	}
	return expanded, err
}
