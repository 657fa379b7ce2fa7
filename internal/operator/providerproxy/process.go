package providerproxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/pilgrim-cloud/declog/terraform"
)

const (
	handshakeTimeout = time.Minute
	// magicCookie is a public constant of the plugin protocol.
	magicCookie = "TF_PLUGIN_MAGIC_COOKIE=d602bf8f470bc67ca7faa0386276bbdd4330efaf76d1a219cb4d6991ca9872b2"
)

// process is a running provider.
type process struct {
	// address is the provider's source address.
	address string
	version int
	client  *http.Client

	accountMutex sync.Mutex
	// account caches readAccount.
	account string
}

func newProtocols() *http.Protocols {
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

func newSocketClient(socketPath string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		Protocols: newProtocols(),
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
		},
	}}
}

// startProcess starts a provider that runs until ctx ends.
func (p *Proxy) startProcess(ctx context.Context, provider terraform.InstalledProvider) (*process, error) {
	command := exec.CommandContext(ctx, provider.Executable)
	command.Dir, command.SysProcAttr = provider.WorkingDirectory, newProcessAttributes()
	command.Env = append(os.Environ(), magicCookie, "PLUGIN_PROTOCOL_VERSIONS=5,6", "PLUGIN_UNIX_SOCKET_DIR="+p.directory, "TMPDIR="+p.directory)
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	timer := time.AfterFunc(handshakeTimeout, func() { _ = stdout.Close() })
	line, _ := bufio.NewReader(stdout).ReadString('\n') // After an error, the line is incomplete.
	timer.Stop()
	go func() { _, _ = io.Copy(io.Discard, stdout) }()
	p.running.Go(func() { _ = command.Wait() }) // After an early exit, calls fail.
	// The handshake is CORE_VERSION|PROTOCOL_VERSION|NETWORK|ADDRESS|PROTOCOL|CERTIFICATE.
	fields := strings.Split(strings.TrimSpace(line), "|")
	if len(fields) < 5 || fields[1] != "5" && fields[1] != "6" || fields[2] != "unix" || fields[4] != "grpc" {
		return nil, fmt.Errorf("%s printed the handshake %.200q, expected gRPC in version 5 or 6 on a Unix socket", provider.Executable, line)
	}
	started := &process{address: provider.Address, client: newSocketClient(fields[3])}
	started.version, _ = strconv.Atoi(fields[1])
	p.running.Go(func() { started.discardOutput(ctx) })
	return started, nil
}

func (p *process) newClient(procedure string) *connect.Client[emptypb.Empty, emptypb.Empty] {
	return connect.NewClient[emptypb.Empty, emptypb.Empty](p.client, "http://provider/"+procedure, connect.WithGRPC())
}

// discardOutput reads the stream to which the plugin system redirects the provider's output. Without a reader, the provider would block.
func (p *process) discardOutput(ctx context.Context) {
	if stream, err := p.newClient("plugin.GRPCStdio/StreamStdio").CallServerStream(ctx, connect.NewRequest(&emptypb.Empty{})); err == nil {
		for stream.Receive() {
			continue
		}
		_ = stream.Close()
	}
}

func (p *process) callMethod(ctx context.Context, method string, request []byte) ([]byte, error) {
	response, err := p.newClient(fmt.Sprintf("tfplugin%d.Provider/%s", p.version, method)).CallUnary(ctx, connect.NewRequest(wrapMessage(request)))
	if err != nil {
		return nil, err
	}
	return response.Msg.ProtoReflect().GetUnknown(), nil
}

// wrapMessage returns a message with the given encoding. All its fields are unknown, so they pass unchanged.
func wrapMessage(encoded []byte) *emptypb.Empty {
	message := &emptypb.Empty{}
	message.ProtoReflect().SetUnknown(encoded)
	return message
}
