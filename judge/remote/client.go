package remote

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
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
}

// NewClient returns a client that connects on demand. With agentKey, it authenticates itself by key.
func NewClient(address, agentKey string, key signing.PrivateKey) (*Client, error) {
	target, err := parseEndpoint(address, agentKey)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := target.buildTLSConfig(key, identity.NewClientConfig)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return NewDialer(dialTimeout).DialContext(ctx, target.network, target.address)
		},
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: dialTimeout, DisableCompression: true,
		Protocols: selectProtocols(tlsConfig != nil),
		// A frozen agent acknowledges no cancellation, so without the strict limit, connections could accumulate.
		// There are no keepalive pings, because gRPC servers disconnect a client that sends them often.
		HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true, WriteByteTimeout: writeTimeout},
	}
	url := "http://localhost"
	if tlsConfig != nil {
		url = "https://localhost"
	}
	httpClient := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Client{transport: transport, service: declogv1connect.NewJudgeServiceClient(httpClient, url,
		connect.WithGRPC(), rpc.NewClientOptions(), connect.WithCodec(responseCodec{rpc.NewClientCodec()}), connect.WithReadMaxBytes(maxResponseBytes))}, nil
}

func selectProtocols(hasTLS bool) *http.Protocols {
	var protocols http.Protocols
	protocols.SetHTTP2(hasTLS)
	protocols.SetUnencryptedHTTP2(!hasTLS)
	return &protocols
}

// Close closes the connections that no call uses.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Judge returns the agent's unchecked judgment, whatever its version. An error that does not depend on the case is a
// judge.TransientError that wraps ErrUnavailable.
func (c *Client) Judge(ctx context.Context, judged *justification.Case) (judge.Judgment, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.service.Judge(ctx)
	if err != nil {
		return judge.Judgment{}, decodeError(ctx, err)
	}
	// After io.EOF, the agent has ended the call, and the response holds its reason.
	if err := sendCase(stream.Send, judged); err != nil && !errors.Is(err, io.EOF) {
		return judge.Judgment{}, decodeError(ctx, err)
	}
	response, err := stream.CloseAndReceive()
	if err != nil {
		return judge.Judgment{}, decodeError(ctx, err)
	}
	if response.GetVote() != nil {
		response.Vote.RationaleDigest = nil
	}
	return judge.Judgment{Vote: response.GetVote(), Rationale: response.GetRationale(), Version: response.GetJudgeVersion()}, nil
}

func sendCase(send func(*pb.JudgeRequest) error, judged *justification.Case) error {
	if err := send(&pb.JudgeRequest{Part: &pb.JudgeRequest_Header{Header: &pb.CaseHeader{
		Change: judged.Change.Change, Policy: judged.Policy.Source, PolicyDigest: "sha256:" + judged.Policy.Digest.String(),
		Manifest: eraseSignatures(judged.Bundle.Manifest), ExpiresAtMs: judged.ExpiresAtMs,
	}}}); err != nil {
		return err
	}
	// Each message costs a system call on both sides, so small items share one.
	for chunk := range slices.Chunk(bytes.Join(judged.Bundle.Contents, nil), maxChunkBytes) {
		if err := send(&pb.JudgeRequest{Part: &pb.JudgeRequest_Chunk{Chunk: chunk}}); err != nil {
			return err
		}
	}
	return nil
}
