package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/resumable"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxCaseBytes is the largest max_bundle_bytes that a log can have.
const maxCaseBytes = 256 << 20

// Server is the agent's side of JudgeService.
type Server struct {
	listener  net.Listener
	tlsConfig *tls.Config
}

// Listen binds address. With validatorKey, it completes a handshake only with that validator, and authenticates
// itself by key. Without, address must be a Unix socket or a loopback IP address.
func Listen(address, validatorKey string, key signing.PrivateKey) (*Server, error) {
	local, err := parseAddress(address, validatorKey)
	if err != nil {
		return nil, err
	}
	if local.isJSON {
		return nil, fmt.Errorf("address is %q, expected unix:PATH or host:port, because this server speaks gRPC", address)
	}
	server := &Server{}
	if server.tlsConfig, err = local.buildTLSConfig(key, identity.NewServerConfig); err != nil {
		return nil, err
	}
	if local.network == "unix" {
		removeStaleSocket(local.address)
	}
	if server.listener, err = net.Listen(local.network, local.address); err != nil {
		return nil, err
	}
	return server, nil
}

// removeStaleSocket removes the socket file that a killed agent left. If that fails, binding reports the conflict.
func removeStaleSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return
	}
	if connection, err := net.DialTimeout("unix", path, dialTimeout); err == nil {
		_ = connection.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path)
	}
}

// GetAddress returns the bound address in the form of Config.Address.
func (s *Server) GetAddress() string {
	if s.listener.Addr().Network() == "unix" {
		return unixPrefix + s.listener.Addr().String()
	}
	return s.listener.Addr().String()
}

// Serve answers with agent until ctx ends, and then returns nil. The agent must set Judgment.Version,
// and return a judge.TransientError, or wrap ErrUnavailable, for a cause that does not depend on the case.
// The agent gets no call during the RetryAfter of such an error. A call continues if its connection is lost, until the validator resumes it.
func (s *Server) Serve(ctx context.Context, agent judge.Judge) error {
	_, handler := declogv1connect.NewJudgeServiceHandler(service{agent, judge.NewCaseOpener(maxCaseBytes), &pushback{}, resumable.NewCalls(), ctx}, rpc.NewHandlerOptions(), connect.WithReadMaxBytes(4*maxChunkBytes))
	server := &http.Server{
		Handler: handler, TLSConfig: s.tlsConfig, Protocols: selectProtocols(s.tlsConfig != nil),
		HTTP2: rpc.NewHTTP2Config(), ReadHeaderTimeout: 10 * time.Second, ConnContext: attachConnection,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	var err error
	if s.tlsConfig != nil {
		err = server.ServeTLS(observedListener{s.listener}, "", "")
	} else {
		err = server.Serve(observedListener{s.listener})
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

type service struct {
	agent    judge.Judge
	opener   *judge.CaseOpener
	pushback *pushback
	calls    *resumable.Calls
	// lifetime ends with the server.
	lifetime context.Context
}

func (s service) Judge(ctx context.Context, stream *connect.ClientStream[pb.JudgeRequest]) (*pb.JudgeResponse, error) {
	var callID []byte
	judged, err := assembleCase(s.opener, func(yield func(*pb.JudgeRequest) bool) {
		for stream.Receive() && yield(stream.Msg()) {
			if header := stream.Msg().GetHeader(); header != nil {
				callID = header.GetCallId()
			}
		}
	})
	if stream.Err() != nil {
		return nil, stream.Err()
	} else if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	judgeCase := func(ctx context.Context) (judge.Judgment, error) {
		taken := judged
		judged = nil // The evidence is garbage once the agent has built its prompt.
		return s.judgeCase(ctx, taken)
	}
	var judgment judge.Judgment
	if id, idErr := signing.DecodeDigest(callID); idErr == nil {
		judgment, err = s.calls.RunCall(ctx, id, func() bool { return isConnectionLost(ctx) }, judgeCase)
	} else {
		judgment, err = judgeCase(ctx)
	}
	if err != nil {
		return nil, encodeError(err)
	}
	return &pb.JudgeResponse{
		JudgeVersion: judgment.Version, Vote: judgment.Vote, Rationale: sanitizeRationale(judgment.Rationale), Resumable: true, DelegatesCitations: judgment.DelegatesCitations,
		Usage: &pb.TokenUsage{InputTokens: judgment.Usage.InputTokens, OutputTokens: judgment.Usage.OutputTokens},
	}, nil
}

// judgeCase recovers from a panic, which the HTTP server does only on the goroutine of a request.
func (s service) judgeCase(ctx context.Context, judged *justification.Case) (judgment judge.Judgment, err error) {
	if err := s.pushback.checkDelay(time.Now()); err != nil {
		return judgment, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the judge panicked: %v", cause)
		}
	}()
	if judgment, err = s.agent.Judge(ctx, judged); err != nil && s.lifetime.Err() != nil {
		return judgment, fmt.Errorf("%w: it is stopping", ErrUnavailable)
	}
	s.pushback.recordError(time.Now(), err)
	return judgment, err
}

// assembleCase is the inverse of sendCase.
func assembleCase(opener *judge.CaseOpener, requests iter.Seq[*pb.JudgeRequest]) (*justification.Case, error) {
	var header *pb.CaseHeader
	var data []byte
	for request := range requests {
		if (header == nil) != (request.GetHeader() != nil) {
			return nil, errors.New("stream must have one header, as its first message")
		}
		if header == nil {
			header = request.GetHeader()
		}
		if data == nil {
			data = request.GetChunk()
		} else if data = append(data, request.GetChunk()...); len(data) > maxCaseBytes {
			return nil, fmt.Errorf("evidence exceeds the limit of %d bytes", maxCaseBytes)
		}
	}
	evidence := &pb.Evidence{Manifest: header.GetManifest()}
	for _, item := range header.GetManifest().GetItems() {
		if item.GetSize() > uint64(len(data)) {
			return nil, fmt.Errorf("stream ends inside item %q", item.GetName())
		}
		evidence.Contents, data = append(evidence.Contents, data[:item.GetSize()]), data[item.GetSize():]
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("stream has %d bytes after the last item", len(data))
	}
	return opener.OpenCase(header.GetChange(), evidence, header.GetPolicy(), header.GetExpiresAtMs())
}
