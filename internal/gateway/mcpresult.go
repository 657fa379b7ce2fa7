package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"
)

// The SDK decodes each number of a result as a float64, and drops unknown members. So the transports keep a copy of the response.

type responseCopyKey struct{}

// responseCopy has a JSON-RPC response, or a stream of server-sent events that includes one.
type responseCopy struct {
	mutex sync.Mutex
	data  []byte
}

// getResponseCopy returns nil unless ctx is that of a tool call.
func getResponseCopy(ctx context.Context) *responseCopy {
	target, _ := ctx.Value(responseCopyKey{}).(*responseCopy)
	return target
}

func (c *responseCopy) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.data = append(c.data, data...)
	return len(data), nil
}

func (c *responseCopy) wrapBody(body io.ReadCloser) io.ReadCloser {
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(body, c), body}
}

func (c *responseCopy) decodeResult() (*mcp.CallToolResult, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	messages := [][]byte{c.data, nil}
	for line := range bytes.Lines(c.data) {
		if data, isData := bytes.CutPrefix(line, []byte("data:")); isData {
			messages[len(messages)-1] = append(messages[len(messages)-1], data...)
		} else if len(bytes.TrimSpace(line)) == 0 {
			messages = append(messages, nil)
		}
	}
	for _, encoded := range messages {
		message, _ := jsonrpc.DecodeMessage(encoded) // Other events need not be messages.
		if response, isResponse := message.(*jsonrpc.Response); isResponse && response.Result != nil {
			return decodeToolResult(response.Result)
		}
	}
	return nil, errors.New("the response has no result")
}

// verbatimContent is encoded as the server has sent it.
type verbatimContent struct {
	mcp.Content
	encoded string
}

func (c verbatimContent) MarshalJSON() ([]byte, error) { return []byte(c.encoded), nil }

// decodeToolResult returns a result whose content, structured content and _meta keep their encoding.
func decodeToolResult(encoded []byte) (*mcp.CallToolResult, error) {
	result := &mcp.CallToolResult{}
	if err := json.Unmarshal(encoded, result); err != nil {
		return nil, err
	}
	members := gjson.ParseBytes(encoded).Map()
	if blocks := members["content"].Array(); len(blocks) == len(result.Content) {
		for offset, block := range blocks {
			result.Content[offset] = verbatimContent{Content: result.Content[offset], encoded: block.Raw}
		}
	}
	if structured := members["structuredContent"]; structured.Exists() {
		result.StructuredContent = json.RawMessage(structured.Raw)
	}
	result.Meta = mcp.Meta{}
	for name, value := range members["_meta"].Map() {
		result.Meta[name] = json.RawMessage(value.Raw)
	}
	return result, nil
}
