package gateway

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"
)

// The path of an upstream server's URL can be a credential, and responses quote it.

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
	// tokens matches the longest token at each position, because one can contain another. It is nil if nothing is masked.
	tokens *regexp.Regexp
}

// newPathTranslator takes text of 8 characters with a digit, or of 20 without one, as a token.
func newPathTranslator(baseURL *url.URL, gatewayPath string) *pathTranslator {
	tokens := slices.DeleteFunc(tokenPattern.FindAllString(baseURL.Path, -1), func(text string) bool { return len(text) < 20 && !strings.ContainsAny(text, "0123456789") })
	t := &pathTranslator{baseURL: baseURL, gatewayPath: gatewayPath}
	if len(tokens) > 0 {
		t.tokens = regexp.MustCompile(strings.Join(tokens, "|")) // A token has no special character.
		t.tokens.Longest()
	}
	return t
}

// configurePathTranslator takes the setting secret_path. Masking an identifier would alter results, and relaying a credential would leak it.
func configurePathTranslator(baseURL *url.URL, gatewayPath string, isSecret *bool) (*pathTranslator, error) {
	t := newPathTranslator(baseURL, gatewayPath)
	switch {
	case isSecret == nil && t.tokens != nil:
		return nil, errors.New("the path of url may have a credential; set secret_path to true to mask it in all responses, or to false if callers may see it")
	case isSecret != nil && *isSecret && t.tokens == nil:
		return nil, errors.New("secret_path is true, but the path of url has no token of 8 characters with a digit, or of 20 without one")
	case isSecret != nil && !*isSecret:
		t.tokens = nil
	}
	return t, nil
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
	if t.tokens == nil {
		return text
	}
	return t.tokens.ReplaceAllLiteralString(text, "REDACTED")
}

func (t *pathTranslator) maskAnswer(a *answer) *answer {
	masked := *a
	masked.Message = t.maskTokens(a.Message)
	return &masked
}

func (t *pathTranslator) maskTools(tools []*mcp.Tool) (masked []*mcp.Tool, _ error) {
	if t.tokens == nil {
		return tools, nil
	}
	encoded, err := json.Marshal(tools)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal([]byte(t.maskTokens(string(encoded))), &masked)
	return masked, err
}

func (t *pathTranslator) maskToolResponse(response toolResponse) {
	if failure := response.protocolError; failure != nil {
		failure.Message, failure.Data = t.maskTokens(failure.Message), []byte(t.maskTokens(string(failure.Data)))
		if !json.Valid(failure.Data) { // A token was a number.
			failure.Data = nil
		}
	} else if t.tokens != nil {
		*response.result = *t.maskResult(response.result)
	}
}

// maskResult masks all members of result. It keeps only the text content if masking invalidates the JSON, as in a number.
func (t *pathTranslator) maskResult(result *mcp.CallToolResult) *mcp.CallToolResult {
	encoded, _ := json.Marshal(result) // It was decoded from JSON.
	if masked, err := decodeToolResult([]byte(t.maskTokens(string(encoded)))); err == nil {
		return masked
	}
	masked := &mcp.CallToolResult{IsError: result.IsError, Content: []mcp.Content{}}
	for _, text := range gjson.GetBytes(encoded, `content.#(type=="text")#.text`).Array() {
		masked.Content = append(masked.Content, &mcp.TextContent{Text: t.maskTokens(text.Str)})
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

// copyBody holds back the end of each part, in which a token can begin.
func (t *pathTranslator) copyBody(destination io.Writer, body io.Reader) error {
	if t.tokens == nil {
		_, err := io.Copy(destination, body)
		return err
	}
	var pending string
	for part := make([]byte, 32<<10); ; {
		byteCount, readErr := body.Read(part)
		pending += string(part[:byteCount])
		end := max(len(pending)-len(t.baseURL.Path), 0)
		if errors.Is(readErr, io.EOF) {
			end = len(pending)
		} else if readErr != nil {
			return readErr
		}
		for _, match := range t.tokens.FindAllStringIndex(pending, -1) {
			if match[0] < end {
				end = max(end, match[1])
			}
		}
		if _, err := io.WriteString(destination, t.maskTokens(pending[:end])); err != nil || readErr != nil {
			return err
		}
		pending = pending[end:]
	}
}
