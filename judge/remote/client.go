package remote

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxChunkBytes keeps each message below the 4 MiB that gRPC libraries accept by default.
	maxChunkBytes    = 1 << 20
	maxResponseBytes = 4 << 20
	dialTimeout      = 2 * time.Second
	writeTimeout     = 5 * time.Second
)

// Client calls one agent, without limits or retries. It is safe for concurrent use.
type Client struct {
	service   declogv1connect.JudgeServiceClient
	transport *http.Transport
	target    pinnedAddress
	tlsConfig *tls.Config
	// disconnect closes all connections for good, without canceling their calls at the agent.
	disconnect context.CancelFunc
}

// scopedConnection is closed when its client disconnects.
type scopedConnection struct {
	net.Conn
	lifetime   context.Context
	unregister func() bool
}

// Write fails from the moment of the disconnection, because the socket closes asynchronously.
func (c *scopedConnection) Write(data []byte) (int, error) {
	if c.lifetime.Err() != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (c *scopedConnection) Close() error {
	c.unregister()
	return c.Conn.Close()
}

// NewClient returns a client that connects on demand. With agentKey, it authenticates itself by key.
func NewClient(address, agentKey string, key signing.PrivateKey) (*Client, error) {
	target, err := parseAddress(address, agentKey)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := target.buildTLSConfig(key, identity.NewClientConfig)
	if err != nil {
		return nil, err
	}
	return newClient(target, tlsConfig), nil
}

// clone returns a client that shares no connection with c.
func (c *Client) clone() *Client { return newClient(c.target, c.tlsConfig) }

// disconnectAfterWrites leaves time for the cancellations of the last requests to reach the agent.
func (c *Client) disconnectAfterWrites() { time.AfterFunc(writeTimeout, c.disconnect) }

func newClient(target pinnedAddress, tlsConfig *tls.Config) *Client {
	lifetime, disconnect := context.WithCancel(context.Background())
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dialed, err := NewDialer(dialTimeout).DialContext(ctx, target.network, target.address)
			if err != nil {
				return nil, err
			}
			return &scopedConnection{dialed, lifetime, context.AfterFunc(lifetime, func() { _ = dialed.Close() })}, nil
		},
		TLSClientConfig: tlsConfig.Clone(), TLSHandshakeTimeout: dialTimeout, DisableCompression: true,
		Protocols: selectProtocols(tlsConfig != nil),
		// A frozen agent acknowledges no cancellation, so without the strict limit, connections could accumulate.
		// There are no keepalive pings, because gRPC servers disconnect a client that sends them often.
		HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true, WriteByteTimeout: writeTimeout},
	}
	if target.isJSON { // One connection per call: closing it is the cancellation, and no request can meet an idle connection that is closing.
		transport.Protocols, transport.DisableKeepAlives = nil, true
		return &Client{transport: transport, target: target, disconnect: disconnect}
	}
	url := "http://localhost"
	if tlsConfig != nil {
		url = "https://localhost"
	}
	httpClient := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Client{transport: transport, target: target, tlsConfig: tlsConfig, disconnect: disconnect, service: declogv1connect.NewJudgeServiceClient(httpClient, url,
		connect.WithGRPC(), rpc.NewClientOptions(), connect.WithCodec(responseCodec{rpc.NewClientCodec()}), connect.WithReadMaxBytes(maxResponseBytes))}
}

func selectProtocols(hasTLS bool) *http.Protocols {
	var protocols http.Protocols
	protocols.SetHTTP2(hasTLS)
	protocols.SetUnencryptedHTTP2(!hasTLS)
	return &protocols
}

// Close closes the connections that no call uses.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Judge returns the agent's unchecked judgment, whatever its version. A failure of the connection, or one that the agent
// reports as transient, is a judge.TransientError that wraps ErrUnavailable.
func (c *Client) Judge(ctx context.Context, judged *justification.Case) (judge.Judgment, error) {
	response, err := c.requestJudgment(ctx, signing.Digest{}, judged)
	return decodeJudgment(response), err
}

func decodeJudgment(response *pb.JudgeResponse) judge.Judgment {
	return judge.Judgment{
		Vote: response.GetVote(), Rationale: response.GetRationale(), Version: response.GetJudgeVersion(), DelegatesCitations: response.GetDelegatesCitations(),
		Usage: judge.Usage{InputTokens: response.GetUsage().GetInputTokens(), OutputTokens: response.GetUsage().GetOutputTokens()},
	}
}

// requestJudgment sends no call_id if callID is zero.
func (c *Client) requestJudgment(ctx context.Context, callID signing.Digest, judged *justification.Case) (*pb.JudgeResponse, error) {
	judged, err := judged.LoadCase()
	if err != nil {
		return nil, err
	}
	ctx = traceRequest(ctx)
	if c.target.isJSON {
		return c.requestJSONJudgment(ctx, judged)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.service.Judge(ctx)
	if err != nil {
		return nil, decodeError(ctx, err)
	}
	// After io.EOF, the agent has ended the call, and the response holds its reason.
	err = sendCase(stream.Send, callID, judged)
	if judged.FinishReading(); err != nil && !errors.Is(err, io.EOF) {
		return nil, decodeError(ctx, err)
	}
	response, err := stream.CloseAndReceive()
	if err != nil {
		return nil, decodeError(ctx, err)
	}
	if response.GetVote() != nil {
		response.Vote.RationaleDigest = nil
	}
	return response, nil
}

func sendCase(send func(*pb.JudgeRequest) error, callID signing.Digest, judged *justification.Case) error {
	header := &pb.CaseHeader{
		Change: judged.Change.Change, Policy: judged.Policy.Source, PolicyDigest: "sha256:" + judged.Policy.Digest.String(),
		Manifest: eraseSignatures(judged.Bundle.Manifest), ExpiresAtMs: judged.ExpiresAtMs,
	}
	if callID != (signing.Digest{}) {
		header.CallId = callID[:]
	}
	if err := send(&pb.JudgeRequest{Part: &pb.JudgeRequest_Header{Header: header}}); err != nil {
		return err
	}
	return sendContents(send, judged.Bundle.Contents)
}

// chunkBuffers holds the buffers of sendContents. A new one for each call would be a seventh of a validator's garbage.
var chunkBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// sendContents sends the concatenation of contents. send must not keep a request, whose memory is reused.
// Each message costs a system call on both sides, so small items share one.
func sendContents(send func(*pb.JudgeRequest) error, contents [][]byte) error {
	chunk := chunkBuffers.Get().(*bytes.Buffer)
	defer chunkBuffers.Put(chunk)
	chunk.Reset()
	sendChunk := func() error {
		defer chunk.Reset()
		return send(&pb.JudgeRequest{Part: &pb.JudgeRequest_Chunk{Chunk: chunk.Bytes()}})
	}
	for _, content := range contents {
		for len(content) > 0 {
			if chunk.Len() == maxChunkBytes {
				if err := sendChunk(); err != nil {
					return err
				}
			}
			byteCount, _ := chunk.Write(content[:min(len(content), maxChunkBytes-chunk.Len())]) // It never fails.
			content = content[byteCount:]
		}
	}
	if chunk.Len() == 0 {
		return nil
	}
	return sendChunk()
}
