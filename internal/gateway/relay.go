package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// The path of an upstream server's URL can be a credential, and responses quote it.

// maxMaskedBodyBytes limits the body of a response in which pathTranslator masks tokens.
const maxMaskedBodyBytes = 16 << 20

var (
	// relayedHeaders omits those that could give the caller an upstream session, such as Set-Cookie.
	relayedHeaders = []string{"Content-Type", "Etag", "Last-Modified", "Link", "Location", "Retry-After"}
	// linkPartPattern splits a Link header into its targets and the text between them.
	linkPartPattern = regexp.MustCompile(`<[^<>]*>|<?[^<]*`)
	tokenPattern    = regexp.MustCompile(`[\w-]{8,}`)
)

// pathTranslator keeps the path of an upstream server's URL out of the responses that callers get.
type pathTranslator struct {
	baseURL *url.URL
	// gatewayPath is /http/NAME.
	gatewayPath string
	tokens      []string
}

// newPathTranslator takes text of 8 characters with a digit, or of 20 without one, as a token.
func newPathTranslator(baseURL *url.URL, gatewayPath string) *pathTranslator {
	tokens := slices.DeleteFunc(tokenPattern.FindAllString(baseURL.Path, -1), func(text string) bool { return len(text) < 20 && !strings.ContainsAny(text, "0123456789") })
	return &pathTranslator{baseURL: baseURL, gatewayPath: gatewayPath, tokens: tokens}
}

// translateReference returns the gateway's path for a URL below the server's. It masks the tokens in all other text.
func (t *pathTranslator) translateReference(reference string) string {
	basePath := strings.TrimSuffix(t.baseURL.EscapedPath(), "/")
	target, err := url.Parse(reference)
	if err != nil || basePath == "" || target.Host != "" && target.Hostname() != t.baseURL.Hostname() {
		return t.maskTokens(reference)
	}
	suffix, isBelow := strings.CutPrefix(target.EscapedPath(), basePath)
	if !isBelow || suffix != "" && suffix[0] != '/' {
		return t.maskTokens(reference)
	}
	return t.gatewayPath + t.maskTokens(suffix+(&url.URL{RawQuery: target.RawQuery, Fragment: target.Fragment}).String())
}

func (t *pathTranslator) translateLinkPart(part string) string {
	if strings.HasPrefix(part, "<") && strings.HasSuffix(part, ">") {
		return "<" + t.translateReference(part[1:len(part)-1]) + ">"
	}
	return t.maskTokens(part)
}

func (t *pathTranslator) maskTokens(text string) string {
	for _, token := range t.tokens {
		text = strings.ReplaceAll(text, token, "REDACTED")
	}
	return text
}

func (t *pathTranslator) maskAnswer(a *answer) *answer {
	masked := *a
	masked.Message = t.maskTokens(a.Message)
	return &masked
}

// maskToolErrors does not alter a successful result.
func (t *pathTranslator) maskToolErrors(response toolResponse) {
	if failure := response.protocolError; failure != nil {
		failure.Message, failure.Data = t.maskTokens(failure.Message), []byte(t.maskTokens(string(failure.Data)))
		if !json.Valid(failure.Data) { // A token was a number.
			failure.Data = nil
		}
	} else if response.result.IsError && len(t.tokens) > 0 {
		*response.result = *t.maskErrorResult(response.result)
	}
}

// maskErrorResult masks all members of result. It keeps only the text content if masking invalidates the JSON, as in a number.
func (t *pathTranslator) maskErrorResult(result *mcp.CallToolResult) *mcp.CallToolResult {
	masked := &mcp.CallToolResult{}
	if encoded, err := json.Marshal(result); err == nil && json.Unmarshal([]byte(t.maskTokens(string(encoded))), masked) == nil {
		return masked
	}
	masked = &mcp.CallToolResult{IsError: true, Content: []mcp.Content{}}
	for _, content := range result.Content {
		if text, isText := content.(*mcp.TextContent); isText {
			masked.Content = append(masked.Content, &mcp.TextContent{Text: t.maskTokens(text.Text)})
		}
	}
	return masked
}

func (t *pathTranslator) copyHeaders(destination, upstream http.Header) {
	for _, name := range relayedHeaders {
		destination[name] = nil // The server then adds no Content-Type.
		for _, value := range upstream[name] {
			switch name {
			case "Location":
				value = t.translateReference(value)
			case "Link":
				value = linkPartPattern.ReplaceAllStringFunc(value, t.translateLinkPart)
			default:
				value = t.maskTokens(value)
			}
			destination.Add(name, value)
		}
	}
}

// copyBody does not alter a result. Error pages and redirects often quote the request's path.
func (t *pathTranslator) copyBody(destination io.Writer, upstream *http.Response) error {
	var body io.Reader = upstream.Body
	if upstream.StatusCode >= http.StatusMultipleChoices && len(t.tokens) > 0 {
		content, err := io.ReadAll(http.MaxBytesReader(nil, upstream.Body, maxMaskedBodyBytes))
		if err != nil {
			return err
		}
		body = bytes.NewBufferString(t.maskTokens(string(content)))
	}
	_, err := io.Copy(destination, body)
	return err
}
