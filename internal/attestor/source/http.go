package source

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// HTTPConfig describes a request whose response has records. The path and the query of its URL may have placeholders.
type HTTPConfig struct {
	ExternalConfig
	Endpoint
	// Method is GET, which is the default, or POST, which sends the query as JSON.
	Method string `toml:"method,omitempty"`
}

type httpSource struct {
	HTTPConfig
	client *endpointClient
}

func openHTTP(parent Config, config HTTPConfig) (source, error) {
	if config.Method = cmp.Or(config.Method, http.MethodGet); config.Method != http.MethodGet && config.Method != http.MethodPost {
		return nil, fmt.Errorf("method is %q, expected GET or POST", config.Method)
	}
	client, err := openEndpoint(parent, config.Endpoint)
	return &httpSource{config, client}, cmp.Or(checkTemplate("url", config.URL), err, config.checkKeys())
}

func (s *httpSource) answerQuery(ctx context.Context, query Query) (Answer, error) {
	hasSeparator := false
	target, err := expandTemplate(s.URL, query, escapeComponent)
	if err != nil {
		return Answer{}, err
	}
	// Many servers decode %2F before they route a request.
	path, _, _ := strings.Cut(s.URL, "?")
	_, _ = expandTemplate(path, query, func(value string) string {
		hasSeparator = hasSeparator || strings.ContainsAny(value, `/\`)
		return value
	})
	if hasSeparator {
		return Answer{}, fmt.Errorf("%w: a value for the URL's path has a slash; the placeholder must remove it with #PREFIX, or be in the query", ErrInvalidChange)
	}
	var body []byte
	if s.Method == http.MethodPost {
		if body, err = encodeQuery(query); err != nil {
			return Answer{}, err
		}
	}
	response, err := s.client.sendRequest(ctx, s.Method, target, body)
	if err != nil {
		return Answer{}, err
	}
	return s.parseResponse(query, response)
}

// escapeComponent gives value the same meaning in a path and in a query.
func escapeComponent(value string) string {
	return strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
}
